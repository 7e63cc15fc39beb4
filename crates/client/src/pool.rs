//! The validators of one client: connections, their failures, and the selection for reads.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use delmora_types::{Header, Slot};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::bulk_connections::BulkConnections;
use crate::config::{describe_validator, list_observer_endpoints};
use crate::connection::Connection;
use crate::error::RequestError;
use crate::failover::ranking::Ranking;
use crate::failover::timing::get_read_timeout;
use crate::failover::{EndpointIndex, Failure, HOME};
use crate::hedge_budget::HedgeBudget;
use crate::tls::TlsClient;
use crate::{ClientConfig, Endpoint, Error, ProofVerifier};

/// A slot that is proved to be decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tip {
    pub slot: Slot,
    /// The timestamp of its block, or 0 if the proof has no header.
    pub timestamp_ms: u64,
}

impl From<&Header> for Tip {
    fn from(header: &Header) -> Self {
        Self {
            slot: header.slot,
            timestamp_ms: header.timestamp_ms,
        }
    }
}

pub(crate) struct Pool {
    pub connections: Vec<Connection>,
    pub bulk_connections: Vec<BulkConnections>,
    /// The endpoints below this index are observers.
    pub observer_count: usize,
    /// Each endpoint's response time, once a stream has needed them.
    pub round_trips: OnceCell<Vec<Duration>>,
    pub verifier: Arc<ProofVerifier>,
    pub read_timeout: Duration,
    /// The endpoint that receives submissions.
    pub active_endpoint: AtomicUsize,
    /// The highest tip that any endpoint has proved.
    pub highest_tip: Mutex<Tip>,
    pub hedge_budget: Mutex<HedgeBudget>,
    /// The failures of reads. They move no submission, since a validator may refuse only reads.
    ranking: Mutex<Ranking>,
    /// How often the timeouts of reads are doubled, because the latest ones needed that.
    doubling_count: AtomicU32,
    /// The origin of the times in `ranking`.
    created_at: Instant,
    /// The last failure of each endpoint, and its time.
    failures: Mutex<Vec<Option<(Instant, RequestError)>>>,
}

impl Pool {
    /// Returns the pool of the validators, or without any, of the observers.
    pub fn new(config: &ClientConfig, verifier: Arc<ProofVerifier>) -> Result<Self, Error> {
        match config.endpoints.is_empty() {
            true => Self::with_observers(config, verifier),
            false => Self::from_endpoints(&config.endpoints, config, verifier),
        }
    }

    /// Returns the pool of the observers, followed by the validators.
    pub fn with_observers(
        config: &ClientConfig,
        verifier: Arc<ProofVerifier>,
    ) -> Result<Self, Error> {
        let endpoints = [
            list_observer_endpoints(&config.observers),
            config.endpoints.clone(),
        ];
        Ok(Self {
            observer_count: config.observers.len(),
            ..Self::from_endpoints(&endpoints.concat(), config, verifier)?
        })
    }

    fn from_endpoints(
        endpoints: &[Endpoint],
        config: &ClientConfig,
        verifier: Arc<ProofVerifier>,
    ) -> Result<Self, Error> {
        if endpoints.is_empty() {
            return Err(Error::Config(
                "endpoints is empty; at least one validator or observer is required".into(),
            ));
        }

        let mut validators = HashSet::new();
        for validator in endpoints.iter().map(|endpoint| endpoint.validator) {
            if !validators.insert(validator) {
                return Err(Error::Config(format!(
                    "validator {validator} is listed twice in endpoints"
                )));
            }
        }
        let tls = config.tls.as_ref().map(TlsClient::load_files).transpose()?;
        let create_connection =
            |endpoint| Connection::new(endpoint, config.source_ip, tls.as_ref());
        let connections = endpoints.iter().map(create_connection);
        let bulk_connections =
            (endpoints.iter()).map(|endpoint| BulkConnections::new(|| create_connection(endpoint)));
        // A validator that is not known yet, or retired, is taken to share its region with no other.
        let configuration = verifier.get_configuration();
        let find_region = |validator| {
            configuration.find_validator(validator).map_or_else(
                || format!("validator {validator}"),
                |info| info.region.clone(),
            )
        };
        let regions = (endpoints.iter()).map(|endpoint| find_region(endpoint.validator));
        Ok(Self {
            ranking: Mutex::new(Ranking::new(regions.collect())),
            doubling_count: AtomicU32::new(0),
            created_at: Instant::now(),
            connections: connections.collect::<Result<_, _>>()?,
            bulk_connections: bulk_connections.collect::<Result<_, _>>()?,
            observer_count: 0,
            round_trips: OnceCell::new(),
            verifier,
            read_timeout: config.read_timeout,
            active_endpoint: AtomicUsize::new(HOME),
            highest_tip: Mutex::default(),
            hedge_budget: Mutex::new(HedgeBudget::new(Instant::now())),
            failures: Mutex::new(vec![None; endpoints.len()]),
        })
    }

    /// Returns how many validators must refuse a request: f + 1, or all that are listed.
    pub fn count_required_refusals(&self) -> usize {
        let endpoints =
            (0..self.connections.len()).filter(|endpoint| self.is_authoritative(*endpoint));
        (self.verifier.get_configuration().get_max_faults() + 1).min(endpoints.count())
    }

    /// Returns whether a refusal by `endpoint` counts. No `f` bounds the observers, so theirs does only without validators.
    pub fn is_authoritative(&self, endpoint: EndpointIndex) -> bool {
        endpoint >= self.observer_count || self.observer_count == self.connections.len()
    }

    pub fn list_regions(&self) -> Vec<String> {
        self.ranking.lock().regions.clone()
    }

    /// Returns every endpoint but `excluded`, in the order in which to try them.
    pub fn list_alternatives(&self, excluded: EndpointIndex) -> Vec<EndpointIndex> {
        self.ranking.lock().list_alternatives(excluded)
    }

    pub fn record_failure(&self, endpoint: EndpointIndex, error: &RequestError) {
        tracing::debug!("{}", self.describe_failure(endpoint, error));
        self.failures.lock()[endpoint] = Some((Instant::now(), error.clone()));
    }

    pub fn describe_failure(
        &self,
        endpoint: EndpointIndex,
        failure: impl std::fmt::Display,
    ) -> String {
        let connection = &self.connections[endpoint];
        format!(
            "{} at {}: {failure}",
            describe_validator(connection.validator),
            connection.base_url
        )
    }

    /// Describes the latest failure after `since`. A refused certificate comes first, because only an operator can fix it.
    pub fn describe_last_failure(&self, since: Instant) -> String {
        let failures = self.failures.lock();
        let recent = failures
            .iter()
            .enumerate()
            .filter_map(|(endpoint, failure)| {
                let (time, error) = failure.as_ref().filter(|(time, _)| *time >= since)?;
                Some((
                    (error.classify_failure() == Failure::Unauthorized, *time),
                    endpoint,
                    error,
                ))
            });
        let last = recent.max_by_key(|(rank, ..)| *rank);
        last.map_or_else(
            || "none".into(),
            |(_, endpoint, error)| self.describe_failure(endpoint, error),
        )
    }

    /// Fails once an operation that began at `started_at` must not be retried.
    pub fn check_retry(&self, started_at: Instant) -> Result<(), Error> {
        let is_unauthorized = |failure: &Option<(Instant, RequestError)>| {
            failure.as_ref().is_some_and(|(time, error)| {
                *time >= started_at && error.classify_failure() == Failure::Unauthorized
            })
        };
        if self.failures.lock().iter().all(is_unauthorized) {
            Err(Error::Unauthorized {
                last_failure: self.describe_last_failure(started_at),
            })
        } else if started_at.elapsed() >= self.read_timeout {
            Err(Error::Unavailable {
                last_failure: self.describe_last_failure(started_at),
            })
        } else {
            Ok(())
        }
    }

    /// Returns the endpoint that receives submissions, unless reads avoid it for another that
    /// failed less recently.
    pub fn get_read_endpoint(&self) -> EndpointIndex {
        let (active, ranking) = (
            self.active_endpoint.load(Ordering::Relaxed),
            self.ranking.lock(),
        );
        if !ranking.is_avoided(self.created_at.elapsed(), active) {
            return active;
        }
        let alternative = ranking.list_alternatives(active).first().copied();
        alternative
            .filter(|&other| ranking.failure_times[other] < ranking.failure_times[active])
            .unwrap_or(active)
    }

    /// Records a failed read, and moves reads away from `endpoint`.
    pub fn avoid_endpoint(&self, endpoint: EndpointIndex, error: &RequestError) {
        self.record_failure(endpoint, error);
        if !matches!(
            error,
            RequestError::Http { .. } | RequestError::Overloaded(_) | RequestError::Idle(_)
        ) {
            self.connections[endpoint].close();
            self.bulk_connections[endpoint].close_connections();
        }
        self.move_reads(endpoint);
    }

    /// Moves reads away from `endpoint`, and keeps its connection.
    pub fn move_reads(&self, endpoint: EndpointIndex) {
        (self.ranking.lock()).avoid_endpoint(self.created_at.elapsed(), endpoint);
    }

    /// Returns the timeout of a request that takes at most `first_timeout` on a fast link. It leaves
    /// most of `read_timeout` to other validators.
    pub fn scale_timeout(&self, first_timeout: Duration) -> Duration {
        get_read_timeout(first_timeout, self.doubling_count.load(Ordering::Relaxed))
            .min(first_timeout.max(self.read_timeout / 3))
    }

    pub fn raise_timeouts(&self, doubling_count: u32) {
        (self.doubling_count).fetch_max(doubling_count, Ordering::Relaxed);
    }

    /// Lowers the timeouts to at least twice the `duration` of a successful request.
    pub fn lower_timeouts(&self, first_timeout: Duration, duration: Duration) {
        let factor = (2.0 * duration.div_duration_f64(first_timeout)).ceil() as u64;
        (self.doubling_count).fetch_min(factor.next_power_of_two().ilog2(), Ordering::Relaxed);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::TcpListener;

    use delmora_types::dealer::deal_network;
    use delmora_types::{Parameters, ValidatorIndex};

    use super::*;

    /// Returns a pool of `count` validators, all at a listener that accepts no connection.
    pub fn create_pool(count: usize) -> (Pool, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let locations =
            Vec::from_iter((1..=count.max(4)).map(|port| ("eu-west", format!("127.0.0.1:{port}"))));
        let keys = deal_network(0, Parameters::new(0), &locations, 1).unwrap();
        let endpoints = (0..count as u16).map(|index| Endpoint {
            validator: ValidatorIndex(index),
            url: format!("http://{}", listener.local_addr().unwrap()),
        });
        let config = ClientConfig::new(endpoints.collect());
        let verifier = Arc::new(ProofVerifier::new(keys.genesis));
        (Pool::new(&config, verifier).unwrap(), listener)
    }
}
