//! The calls of a client. Each returns a [`Task`] at once.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use delmora_client::{
    ClientConfig, Endpoint, Error, LookupKey, Payment, PaymentResult, PaymentStatus, Renewal,
    TlsConfig, check_transfer,
};
use delmora_types::{MemberId, Slot, TransferBody, TransferKey, ValidatorIndex};
use futures_util::TryFutureExt;
use pyo3::prelude::*;

use crate::connection::Connection;
use crate::errors::{build_value_error, convert_client_error};
use crate::genesis::Verifier;
use crate::receipt::Origin;
use crate::results::Answer;
use crate::signing::{SecretKeys, find_secret_key, load_secret_keys};
use crate::stream::{Follower, Stream};
use crate::submission::{convert_open_error, submit_transfers};
use crate::task::Task;
use crate::transfer::{SignedTransfer, extract_body, extract_id, extract_integer, extract_items};

/// Stands for a longer or infinite timeout, which would overflow an `Instant`.
const MAX_TIMEOUT_S: f64 = 1e9;

#[pyclass(frozen, module = "delmora._native")]
pub struct Client {
    pub connection: Arc<Connection>,
}

impl Drop for Client {
    /// Receipts keep `connection`, but not its sockets.
    fn drop(&mut self) {
        self.close();
    }
}

impl Client {
    fn get_client(&self, py: Python<'_>) -> PyResult<delmora_client::Client> {
        Ok(self.connection.get_session(py)?.client)
    }

    /// Starts a task that returns a list of `delmora.Result`.
    fn spawn_for_results<T: Into<Answer> + Send + 'static>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<Vec<T>, Error>> + Send + 'static,
    ) -> PyResult<Task> {
        let origin = Origin::Client(self.connection.clone());
        Task::spawn(
            py,
            future.map_err(convert_client_error),
            move |py, answers| {
                let build_result = |answer: T| {
                    py.check_signals()?;
                    answer.into().build_result(py, &origin)
                };
                answers
                    .into_iter()
                    .map(build_result)
                    .collect::<PyResult<Vec<_>>>()
            },
        )
    }
}

fn extract_member(name: &str, member: &Bound<'_, PyAny>) -> PyResult<MemberId> {
    extract_integer(name, member).map(MemberId)
}

fn extract_keys(member: &Bound<'_, PyAny>, ids: &Bound<'_, PyAny>) -> PyResult<Vec<TransferKey>> {
    let debtor_member = extract_member("debtor_member", member)?;
    extract_items(ids, |id| {
        extract_id(id).map(|id| TransferKey { debtor_member, id })
    })
}

fn convert_payment_result(mut result: PaymentResult) -> Result<Answer, Error> {
    match result.error.take() {
        Some(error) => convert_open_error(error),
        None => Ok(result.into()),
    }
}

/// Looks up each of `bodies` and compares the content of its id's use.
async fn check_bodies(
    client: &delmora_client::Client,
    bodies: Vec<TransferBody>,
) -> Result<Vec<Answer>, Error> {
    let mut answers = vec![Answer::from(PaymentStatus::Unknown); bodies.len()];
    let store_answer = |index: usize, result| {
        answers[index] = convert_payment_result(result)?;
        Ok::<_, Error>(())
    };
    let payments = Vec::from_iter(bodies.into_iter().map(Payment::from));
    client.look_up_payments(payments, store_answer).await?;
    Ok(answers)
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        genesis: &Verifier,
        endpoints: Vec<(Option<u16>, String)>,
        observers: Vec<String>,
        tls: Option<(PathBuf, PathBuf, PathBuf)>,
        timeout_s: f64,
        has_ledger_ids: bool,
    ) -> PyResult<Self> {
        let timeout =
            Duration::try_from_secs_f64(timeout_s.clamp(-1.0, MAX_TIMEOUT_S)).map_err(|_| {
                build_value_error(format_args!("timeout_s is {timeout_s}, expected 0 or more"))
            })?;
        let endpoints = endpoints
            .into_iter()
            .enumerate()
            .map(|(position, (index, url))| Endpoint {
                validator: index.map_or_else(
                    || Endpoint::make_placeholder_index(position),
                    ValidatorIndex,
                ),
                url,
            });
        let config = ClientConfig {
            tls: tls.map(|(ca_file, certificate_file, key_file)| TlsConfig {
                ca_file,
                certificate_file,
                key_file,
            }),
            observers,
            submit_timeout: timeout,
            read_timeout: timeout,
            // `Session::pending_bytes` delays transfers that this limit would refuse.
            max_pending_bytes: usize::MAX,
            has_ledger_ids,
            ..ClientConfig::new(endpoints.collect())
        };
        let connection = Arc::new(Connection::new(genesis.clone(), config));
        connection.get_session(py)?;
        Ok(Self { connection })
    }

    fn close(&self) {
        self.connection.close();
    }

    fn submit_transfers(
        &self,
        py: Python<'_>,
        transfers: &Bound<'_, PyAny>,
        secret_keys: &Bound<'_, PyAny>,
    ) -> PyResult<Task> {
        let session = self.connection.get_session(py)?;
        let (configuration, mut debtors) = (session.client.get_configuration(), BTreeSet::new());
        // An invalid transfer fails the call before any other is sent.
        let transfers = extract_items(transfers, |item| {
            let transfer = SignedTransfer::extract_transfer(item)?;
            check_transfer(&transfer, &configuration).map_err(convert_client_error)?;
            debtors.insert(transfer.as_ref().get_debtor_member());
            Ok(transfer)
        })?;
        let mut keys = SecretKeys::new();
        for debtor in debtors {
            keys.extend(find_secret_key(secret_keys, debtor)?.map(|key| (debtor, key)));
        }
        let timeout = self.connection.config.submit_timeout;
        self.spawn_for_results(py, submit_transfers(session, transfers, keys, timeout))
    }

    /// `expiries_ms` is empty, or has one item for each id.
    fn look_up_transfers(
        &self,
        py: Python<'_>,
        debtor_member: &Bound<'_, PyAny>,
        ids: &Bound<'_, PyAny>,
        expiries_ms: &Bound<'_, PyAny>,
    ) -> PyResult<Task> {
        let expiries_ms =
            extract_items(expiries_ms, |item| extract_integer("expires_at_ms", item))?;
        let keys = extract_keys(debtor_member, ids)?.into_iter().enumerate();
        let keys = Vec::from_iter(keys.map(|(index, key)| LookupKey {
            key,
            expires_at_ms: expiries_ms.get(index).copied(),
        }));
        let client = self.get_client(py)?;
        self.spawn_for_results(py, async move { client.look_up_transfers(&keys).await })
    }

    fn check_transfers(&self, py: Python<'_>, transfers: &Bound<'_, PyAny>) -> PyResult<Task> {
        let (client, bodies) = (
            self.get_client(py)?,
            extract_items(transfers, extract_body)?,
        );
        self.spawn_for_results(py, async move { check_bodies(&client, bodies).await })
    }

    fn renew_transfers(
        &self,
        py: Python<'_>,
        transfers: &Bound<'_, PyAny>,
        expires_at_ms: &Bound<'_, PyAny>,
        secret_keys: &Bound<'_, PyAny>,
    ) -> PyResult<Task> {
        let (client, bodies) = (
            self.get_client(py)?,
            extract_items(transfers, extract_body)?,
        );
        let expires_at_ms = extract_integer("expires_at_ms", expires_at_ms)?;
        let keys = load_secret_keys(secret_keys, bodies.iter().map(|body| body.debtor_member))?;
        let future = async move {
            let renewals =
                (client.renew_transfers(&bodies, expires_at_ms, |member| &keys[&member])).await?;
            // A `Lookup` does not tell a conflict from the payment itself.
            let mut is_refused = renewals
                .iter()
                .map(|renewal| matches!(renewal, Renewal::NotSigned(_)));
            let mut refused = bodies;
            refused.retain(|_| is_refused.next() == Some(true));
            let answers = check_bodies(&client, refused).await?;
            Ok((renewals, answers))
        };
        let origin = Origin::Client(self.connection.clone());
        Task::spawn(
            py,
            future.map_err(convert_client_error),
            move |py, (renewals, answers)| {
                let mut answers = answers.into_iter();
                let build_item = |renewal| match renewal {
                    Renewal::Signed(transfer) => {
                        Ok(SignedTransfer::wrap_transfer(py, transfer)?.into_any())
                    }
                    Renewal::NotSigned(_) => {
                        (answers.next().expect("each refused body has an answer"))
                            .build_result(py, &origin)
                    }
                };
                renewals
                    .into_iter()
                    .map(build_item)
                    .collect::<PyResult<Vec<_>>>()
            },
        )
    }

    fn cancel_transfers(
        &self,
        py: Python<'_>,
        debtor_member: &Bound<'_, PyAny>,
        ids: &Bound<'_, PyAny>,
        secret_keys: &Bound<'_, PyAny>,
    ) -> PyResult<Task> {
        let (client, keys) = (self.get_client(py)?, extract_keys(debtor_member, ids)?);
        let secret_keys = load_secret_keys(secret_keys, keys.first().map(|key| key.debtor_member))?;
        self.spawn_for_results(py, async move {
            let results = client
                .cancel_transfers(&keys, |member| &secret_keys[&member])
                .await?;
            results.into_iter().map(convert_payment_result).collect()
        })
    }

    fn migrate_member(
        &self,
        py: Python<'_>,
        member: &Bound<'_, PyAny>,
        secret_keys: &Bound<'_, PyAny>,
    ) -> PyResult<Task> {
        let (client, member) = (self.get_client(py)?, extract_member("member", member)?);
        let keys = load_secret_keys(secret_keys, [member])?;
        let future = async move { client.migrate_member(member, &keys[&member]).await };
        Task::spawn(py, future.map_err(convert_client_error), |py, ()| {
            Ok(py.None())
        })
    }

    fn fetch_configuration(&self, py: Python<'_>) -> PyResult<Task> {
        let client = self.get_client(py)?;
        let future = async move { client.fetch_configuration().await };
        Task::spawn(py, future.map_err(convert_client_error), |py, _| {
            Ok(py.None())
        })
    }

    fn get_finalized_slot(&self, py: Python<'_>) -> PyResult<Task> {
        let client = self.get_client(py)?;
        let future = async move { client.get_finalized_slot().await };
        Task::spawn(py, future.map_err(convert_client_error), |_, slot| {
            Ok(slot.0)
        })
    }

    fn open_blocks(
        &self,
        py: Python<'_>,
        from_slot: u64,
        to_slot: Option<u64>,
    ) -> PyResult<Stream> {
        let follower = self
            .get_client(py)?
            .follow_blocks(Slot(from_slot), to_slot.map(Slot));
        Stream::start(
            py,
            self.connection.clone(),
            Follower::Blocks(follower.into()),
        )
    }

    fn open_statement(
        &self,
        py: Python<'_>,
        member: &Bound<'_, PyAny>,
        from_slot: u64,
        to_slot: Option<u64>,
    ) -> PyResult<Stream> {
        let (client, member) = (self.get_client(py)?, extract_member("member", member)?);
        let follower = client.follow_statement(member, Slot(from_slot), to_slot.map(Slot));
        Stream::start(
            py,
            self.connection.clone(),
            Follower::Statement(follower.into()),
        )
    }
}
