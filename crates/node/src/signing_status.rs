//! Tells the operator why the validator does not sign, and what to do, in `/readyz` and in the log.

use std::path::Path;

use delmora_core::{Report, ResumePrompt, ResumeReason, SigningState};

/// A request for `resume` is logged once it has lasted this long, and then at the interval.
const RESUME_LOG_DELAY_MS: u64 = 5_000;
const RESUME_LOG_INTERVAL_MS: u64 = 60_000;

/// Returns the reasons for which `/readyz` fails.
pub(crate) fn describe_signing_state(report: &Report, config_file: &Path) -> Option<String> {
    let (floor, finalized) = (report.signing_floor, report.finalized);
    let state = match report.signing_state {
        SigningState::ReadOnly => Some(
            "read-only: this release does not vote below protocol version 3; \
             run release 0.4.0, and switch the network to version 3 first"
                .to_owned(),
        ),
        SigningState::DuplicateKey => {
            Some("duplicate key: more than f peers see two processes with this key".to_owned())
        }
        SigningState::StateLost => Some(
            "awaiting signing floor: data_dir is empty, damaged or restored, and too few intact peers have answered \
             (if the validator set has changed, list current validators in bootstrap_peers, \
             and only if this key has never signed, remove data_dir and run `delmora init`)"
                .to_owned(),
        ),
        SigningState::OverrideDisputed => Some(
            "awaiting signing floor: a peer is over a window ahead of the override, and no later block has confirmed it"
                .to_owned(),
        ),
        _ => (finalized < floor).then(|| {
            format!("below signing floor: finalized_slot is {finalized}, signing_floor is {floor}")
        }),
    };
    let boot_wait = (report.boot_wait_ms > 0).then(|| {
        let remaining_s = report.boot_wait_ms.div_ceil(1_000);
        format!("waiting after a boot: check the clocks, which are accepted within {remaining_s} s")
    });
    let resume = describe_resume(report, config_file).filter(|_| !report.is_ready);
    ([state, boot_wait, resume].into_iter().flatten())
        .reduce(|first, second| format!("{first}; {second}"))
}

/// Returns the warning of a ready validator whose wall clock has stepped.
pub(crate) fn describe_clock_step(report: &Report, config_file: &Path) -> Option<String> {
    describe_resume(report, config_file).filter(|_| report.is_ready)
}

fn describe_reason(reason: &ResumeReason) -> String {
    match reason {
        ResumeReason::SilentValidators(validators) => {
            let indexes = Vec::from_iter(validators.iter().map(ToString::to_string));
            format!(
                "too few peers sign, and only the silent validators ({}) could show that the disks were rolled back; one that has lost its state counts as silent",
                indexes.join(", ")
            )
        }
        ResumeReason::FarAheadOfChain { lead_ms } => {
            format!("the clock is {} s past the last block", lead_ms / 1_000)
        }
        ResumeReason::ClockStep { step_ms } => {
            format!(
                "the clock has stepped forward by {} s, which is ignored",
                step_ms / 1_000
            )
        }
    }
}

fn quote_path(path: &Path) -> String {
    let text = path.display().to_string();
    match text
        .chars()
        .all(|character| character.is_alphanumeric() || "/._-".contains(character))
    {
        true => text,
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

fn describe_resume(report: &Report, config_file: &Path) -> Option<String> {
    let ResumePrompt { resume, reasons } = report.resume_prompt.as_ref()?;
    let causes = (reasons.iter().map(describe_reason))
        .reduce(|first, second| format!("{first}, and {second}"))?;
    let time = jiff::Timestamp::from_second((resume.time_ms / 1_000) as i64).ok()?;
    let (slot, chain_hash) = (resume.slot, resume.chain_hash);
    let (title, checks) = match report.is_ready {
        true => ("clock step", String::new()),
        false => (
            "awaiting resume",
            format!(
                "no disk was restored from a snapshot, the other operators have the same chain hash, \
                 neither they nor a bank's receipt know a slot over a window above {slot}, no later validator set runs, and "
            ),
        ),
    };
    Some(format!(
        "{title}: {causes}. Only if {checks}an independent clock shows this time, run \
         `delmora resume --config {} {slot} {chain_hash} {time}`",
        quote_path(config_file)
    ))
}

/// Logs the changes of the signing state, and the `resume` command while it is needed.
#[derive(Default)]
pub(crate) struct SigningLog {
    state: SigningState,
    next_resume_log_ms: Option<u64>,
}

impl SigningLog {
    pub fn log_report(&mut self, report: &Report, config_file: &Path, now_ms: u64) {
        if std::mem::replace(&mut self.state, report.signing_state) != report.signing_state {
            match self.state {
                SigningState::StateLost => {
                    tracing::warn!(
                        "state was lost; signing is suspended until a signing floor is set"
                    )
                }
                SigningState::Signing { floor } if floor > report.finalized => {
                    tracing::warn!(signing_floor = %floor, "signing resumes above the floor")
                }
                state => match describe_signing_state(report, config_file) {
                    Some(description) => tracing::warn!("{description}"),
                    None => tracing::info!(?state, "the signing state has changed"),
                },
            }
        }
        if report.resume_prompt.is_none() {
            self.next_resume_log_ms = None;
        } else if now_ms
            >= *self
                .next_resume_log_ms
                .get_or_insert(now_ms + RESUME_LOG_DELAY_MS)
        {
            self.next_resume_log_ms = Some(now_ms + RESUME_LOG_INTERVAL_MS);
            tracing::warn!(
                "{}",
                describe_resume(report, config_file).unwrap_or_default()
            );
        }
    }
}
