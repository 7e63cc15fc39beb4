//! A bank that repeats any earlier command on either of two machines, and follows the printed advice.
//! It recognizes its own payment only by a date that the reason names.

use std::collections::BTreeSet;

use delmora_banking::results::RowStatus;
use delmora_banking::time::TimeMs;

use super::*;

const STEP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Advice {
    Renew,
    RenewWithReuse,
    RepeatWithReuse,
    ChangeId,
}

#[derive(Clone, Copy, Debug)]
struct Command {
    date_ms: u64,
    previous_date_ms: Option<u64>,
    reuses_ids: bool,
}

/// The file of one intended payment.
struct PaymentFile {
    reference: String,
    amount_minor: u64,
    /// The commands that were run since `reference` was set.
    commands: Vec<Command>,
    /// The expiries of all its commands. No other file has one of them.
    expiries_ms: BTreeSet<u64>,
    log: Vec<String>,
}

/// Returns the advice for a row that is none of the payments that `summary` names.
fn parse_advice(summary: &Summary) -> Option<Advice> {
    let text = summary.to_string();
    if text.contains("new id") {
        Some(Advice::ChangeId)
    } else if text.contains("renew it with --reuse-ids") {
        Some(Advice::RenewWithReuse)
    } else if text.contains("--reuse-ids") {
        Some(Advice::RepeatWithReuse)
    } else if summary.counts.contains_key(&RowStatus::Expired) {
        Some(Advice::Renew)
    } else {
        let is_refused = !summary.has_open_rows() && summary.count_unfinalized() > 0;
        assert!(!is_refused, "the advice is unknown: {text}");
        None
    }
}

async fn generate_command(previous_date_ms: Option<u64>, reuses_ids: bool) -> Command {
    Command {
        date_ms: Model::generate_date_ms().await,
        previous_date_ms,
        reuses_ids,
    }
}

impl PaymentFile {
    async fn run_command(&mut self, model: &mut Model, command: Command) -> Option<Summary> {
        let rows = model.parse_reference_rows(&self.reference, self.amount_minor, command.date_ms);
        let is_new = (self.expiries_ms).insert(rows[0].unsigned.as_ref().get_expires_at_ms());
        let options = SubmitOptions {
            previous_date_ms: command.previous_date_ms,
            reuses_ids: command.reuses_ids,
            batch_id: None,
        };
        let result = match !is_new && model.random.random_bool(0.2) {
            true => look_up_rows(&model.network, &rows, model.create_writer()).await,
            false => submit_rows(&model.network, &rows, &options, model.create_writer()).await,
        };
        self.log.push(format!("{command:?}: {result:?}"));
        result.ok()
    }

    /// Runs an earlier command, and then the one that it advises.
    async fn run_step(&mut self, model: &mut Model) -> Option<Advice> {
        let command = *self.commands.choose(&mut model.random).unwrap();
        let summary = self.run_command(model, command).await?;
        let is_named = |own: &Command| {
            let (text, date) = (summary.to_string(), TimeMs(own.date_ms));
            text.contains(&format!("date, {date};")) || text.contains(&format!("date {date};"))
        };
        let advice = parse_advice(&summary).filter(|_| !self.commands.iter().any(is_named))?;
        let first_date_ms = command.previous_date_ms.or(Some(command.date_ms));
        let next = match advice {
            Advice::Renew => generate_command(first_date_ms, command.reuses_ids).await,
            Advice::RenewWithReuse => generate_command(first_date_ms, true).await,
            Advice::RepeatWithReuse => Command {
                reuses_ids: true,
                ..command
            },
            // The manual's alternative to a new id.
            Advice::ChangeId if model.random.random_bool(0.5) => {
                tokio::time::sleep(Duration::from_millis(WINDOW_MS)).await;
                generate_command(None, true).await
            }
            Advice::ChangeId => {
                let next = generate_command(None, false).await;
                self.reference = format!("B-{}", next.date_ms);
                self.commands.clear();
                next
            }
        };
        self.commands.push(next);
        self.run_command(model, next).await;
        Some(advice)
    }
}

/// Returns the advice that was followed.
async fn check_seed(seed: u64) -> Vec<Advice> {
    let (mut model, mut files, mut followed) = (Model::start(seed).await, Vec::new(), Vec::new());
    for amount_minor in [5, 6, 5] {
        let delay_ms = model.random.random_range(0..WINDOW_MS / 4);
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        let command = generate_command(None, false).await;
        let mut file = PaymentFile {
            reference: "A".into(),
            amount_minor,
            commands: vec![command],
            expiries_ms: BTreeSet::new(),
            log: Vec::new(),
        };
        if files.is_empty() && model.random.random_bool(0.8) {
            file.run_command(&mut model, command).await;
        }
        files.push(file);
    }
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for _ in 0..STEP_COUNT {
        let directory = directories.choose(&mut model.random).unwrap();
        model.network.state_directory = directory.path().into();
        model.mock.set_halted(model.random.random_bool(0.1));
        if model.random.random_bool(0.1) {
            model.change_behaviors();
        }
        let index = model.random.random_range(0..files.len());
        followed.extend(files[index].run_step(&mut model).await);
    }
    let applied = model.list_final_transfers().await;
    for file in files {
        let paid = (applied.iter()).filter(|(expiry_ms, _)| file.expiries_ms.contains(expiry_ms));
        assert!(paid.count() <= 1, "seed {seed} paid twice: {:#?}", file.log);
    }
    followed
}

#[tokio::test(flavor = "multi_thread")]
async fn following_every_advice_pays_nothing_twice() {
    let followed = join_all((0..SEED_COUNT).map(check_seed)).await.concat();
    for advice in BTreeSet::from_iter(&followed) {
        let count = followed.iter().filter(|other| *other == advice).count();
        println!("{advice:?}: {count}");
    }
    assert!(!followed.is_empty());
}
