//! Signs the attempts with an external key before they reach the submitter, on blocking threads.
//!
//! Attempts accumulate while the device signs earlier ones, so a slower device gets larger bundles.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::{Hash, MemberId, PublicKey, SigningKey, Transfer, UnsignedBundle};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use crate::pool::Pool;
use crate::signing::{SIGNING_TIMEOUT, run_signer};
use crate::submitter::{Attempt, AttemptQueue, Callback};
use crate::{ClientConfig, Error};

/// The concurrent signatures of one debtor. Only full bundles use more than one.
const MAX_CALL_COUNT: usize = 8;
/// A bundle that is not full waits this long, so that a fast device does not sign every transfer alone.
const BUNDLING_DELAY: Duration = Duration::from_millis(2);

type Submission = (Attempt, Callback);

/// The way to an [`AttemptQueue`] for keys of any kind.
pub(crate) struct SigningQueue {
    pub signed_queue: AttemptQueue,
    /// The input of the task of each debtor and external key. The callers bound it in bytes.
    senders: Mutex<HashMap<(MemberId, PublicKey), mpsc::UnboundedSender<Submission>>>,
    runtime: Handle,
    network_id: Hash,
    submit_timeout: Duration,
}

impl SigningQueue {
    pub fn start_task(pool: Arc<Pool>, config: &ClientConfig) -> Self {
        Self {
            network_id: pool.verifier.get_genesis().get_network_id(),
            signed_queue: AttemptQueue::start_task(pool, config),
            senders: Mutex::default(),
            runtime: Handle::current(),
            submit_timeout: config.submit_timeout,
        }
    }

    #[inline]
    pub fn submit_attempt(&self, attempt: Attempt, callback: Callback) {
        let (Some(key @ SigningKey::External(_)), false) = (&attempt.secret_key, attempt.is_signed)
        else {
            return self.signed_queue.submit_attempt(attempt, callback);
        };
        let start_signer = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            let signer = BundleSigner {
                signed_queue: self.signed_queue.clone(),
                calls: Arc::new(Semaphore::new(MAX_CALL_COUNT)),
                network_id: self.network_id,
                submit_timeout: self.submit_timeout,
            };
            self.runtime.spawn(signer.run_until_closed(receiver));
            sender
        };
        let debtor = attempt.transfer.as_ref().get_debtor_member();
        let result = (self.senders.lock().entry((debtor, key.get_public_key())))
            .or_insert_with(start_signer)
            .send((attempt, callback));
        if let Err(mpsc::error::SendError((attempt, callback))) = result {
            callback(attempt, Err(Error::Closed));
        }
    }
}

struct BundleSigner {
    signed_queue: AttemptQueue,
    /// A call that hangs keeps its permit, which bounds the threads.
    calls: Arc<Semaphore>,
    network_id: Hash,
    submit_timeout: Duration,
}

impl BundleSigner {
    async fn run_until_closed(self, mut receiver: mpsc::UnboundedReceiver<Submission>) {
        const BUNDLE_SIZE: usize = UnsignedBundle::MAX_TRANSFERS;
        while let Some(first) = receiver.recv().await {
            if receiver.len() + 1 < BUNDLE_SIZE {
                sleep(BUNDLING_DELAY).await;
            }
            let others = std::iter::from_fn(|| receiver.try_recv().ok());
            let mut submissions = std::iter::once(first).chain(others);
            let take_bundle = || {
                let bundle = Vec::from_iter(submissions.by_ref().take(BUNDLE_SIZE));
                (!bundle.is_empty()).then(|| self.sign_and_submit(bundle))
            };
            let calls = Vec::from_iter(std::iter::from_fn(take_bundle).take(MAX_CALL_COUNT));
            join_all(calls).await;
        }
    }

    async fn sign_and_submit(&self, bundle: Vec<Submission>) {
        match self.sign_bundle(&bundle).await {
            Ok(transfers) => {
                for ((mut attempt, callback), transfer) in bundle.into_iter().zip(transfers) {
                    (attempt.transfer, attempt.is_signed) = (transfer, true);
                    self.signed_queue.submit_attempt(attempt, callback);
                }
            }
            Err(error) => (bundle.into_iter())
                .for_each(|(attempt, callback)| callback(attempt, Err(error.clone()))),
        }
    }

    fn sign_bundle(
        &self,
        bundle: &[Submission],
    ) -> impl Future<Output = Result<Vec<Transfer>, Error>> + use<> {
        let (newest, _) = bundle.last().expect("a bundle is not empty");
        let timeout = (self.submit_timeout).saturating_sub(newest.submitted_at.elapsed());
        let key = newest.secret_key.clone().expect("the attempt has a key");
        let unsigned = Vec::from_iter(bundle.iter().map(|(attempt, _)| attempt.transfer.clone()));
        let network_id = self.network_id;
        let sign_bundle = move || {
            Transfer::try_sign_bundle(&unsigned, &network_id, |message| key.sign_message(message))
        };
        run_signer(
            timeout.min(SIGNING_TIMEOUT),
            Some(self.calls.clone()),
            sign_bundle,
        )
    }
}
