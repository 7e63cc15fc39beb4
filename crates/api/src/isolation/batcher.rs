//! Processing of many requests' items together.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::fair_queue::{FairQueue, Queue, Weighted};
use crate::error::ApiError;

/// An item past its deadline is only refused, which costs this many times less.
const REFUSAL_WEIGHT_DIVISOR: usize = 8;

type OutputSender<Output> = oneshot::Sender<Result<Output, ApiError>>;
type OutputReceiver<Output> = oneshot::Receiver<Result<Output, ApiError>>;

fn send_outputs<Output>(senders: Vec<OutputSender<Output>>, result: Result<Vec<Output>, ApiError>) {
    let mut outputs = result.map(Vec::into_iter);
    for sender in senders {
        let _ = sender.send(match &mut outputs {
            Ok(outputs) => Ok(outputs.next().expect("each input has an output")),
            Err(error) => Err(error.clone()),
        });
    }
}

/// How an input is scheduled.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticket {
    pub weight: usize,
    /// The keys of its client and its connection. Inputs with equal keys keep their order.
    pub flow_keys: [usize; 2],
    /// The time from which its processing is a refusal.
    pub deadline: Option<Instant>,
}

impl From<usize> for Ticket {
    fn from(weight: usize) -> Self {
        Self {
            weight,
            ..Self::default()
        }
    }
}

struct Item<Input, Output> {
    ticket: Ticket,
    input: Input,
    sender: OutputSender<Output>,
}

impl<Input, Output> Weighted for Item<Input, Output> {
    fn get_weight(&self) -> usize {
        match self.ticket.deadline {
            _ if self.sender.is_closed() => 0,
            Some(deadline) if deadline <= Instant::now() => {
                self.ticket.weight / REFUSAL_WEIGHT_DIVISOR
            }
            _ => self.ticket.weight,
        }
    }
}

struct State<Input, Output> {
    items: FairQueue<FairQueue<VecDeque<Item<Input, Output>>>>,
    /// The sum of the weights in the tickets of `items`.
    queued_weight: usize,
    running_count: usize,
}

/// What arrives while a batch runs forms the next, so batches grow with the load and an idle batcher
/// adds no delay. Only a full batch starts while another one runs.
pub(crate) struct Batcher<Input, Output> {
    max_weight: usize,
    max_running_count: usize,
    queue: Mutex<State<Input, Output>>,
}

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    pub fn new(max_weight: usize, max_running_count: usize) -> Arc<Self> {
        let queue = Mutex::new(State {
            items: FairQueue::default(),
            queued_weight: 0,
            running_count: 0,
        });
        Arc::new(Self {
            max_weight,
            max_running_count,
            queue,
        })
    }

    /// Returns the output for `input`. `process` maps inputs to outputs, in order. All callers must
    /// pass equivalent functions.
    pub async fn process_item<F: Future<Output = Result<Vec<Output>, ApiError>> + Send>(
        self: &Arc<Self>,
        ticket: impl Into<Ticket>,
        input: Input,
        process: impl Fn(Vec<Input>) -> F + Send + 'static,
    ) -> Result<Output, ApiError> {
        let (receiver, needs_worker) = self.push_item(ticket.into(), input);
        if needs_worker {
            let batcher = self.clone();
            tokio::spawn(async move {
                while let Some((inputs, senders)) = batcher.take_batch() {
                    send_outputs(senders, process(inputs).await);
                }
            });
        }
        receiver.await.map_err(|_| ApiError::shutting_down())?
    }

    /// Like [`Self::process_item`], on a blocking thread. That thread takes the next batch itself, so
    /// it does not wait for a busy I/O thread.
    pub async fn process_item_blocking(
        self: &Arc<Self>,
        ticket: Ticket,
        input: Input,
        process: impl Fn(Vec<Input>) -> Vec<Output> + Send + 'static,
    ) -> Result<Output, ApiError> {
        let (receiver, needs_worker) = self.push_item(ticket, input);
        if needs_worker {
            let batcher = self.clone();
            tokio::task::spawn_blocking(move || {
                while let Some((inputs, senders)) = batcher.take_batch() {
                    send_outputs(senders, Ok(process(inputs)));
                }
            });
        }
        receiver.await.map_err(|_| ApiError::shutting_down())?
    }

    /// Also returns whether the caller must start a worker, which calls [`Self::take_batch`] until it is `None`.
    fn push_item(&self, ticket: Ticket, input: Input) -> (OutputReceiver<Output>, bool) {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.queue.lock();
        let ([client, connection], weight) = (ticket.flow_keys, ticket.weight);
        let flow = queue
            .items
            .open_flow(client, weight)
            .open_flow(connection, weight);
        flow.push_back(Item {
            ticket,
            input,
            sender,
        });
        queue.queued_weight += weight;
        let needs_worker = self.can_start_batch(queue.queued_weight, queue.running_count);
        queue.running_count += usize::from(needs_worker);
        (receiver, needs_worker)
    }

    fn can_start_batch(&self, queued_weight: usize, running_count: usize) -> bool {
        running_count == 0
            || running_count < self.max_running_count && queued_weight >= self.max_weight
    }

    fn take_batch(&self) -> Option<(Vec<Input>, Vec<OutputSender<Output>>)> {
        let mut queue = self.queue.lock();
        let (mut inputs, mut senders, mut total_weight) = (Vec::new(), Vec::new(), 0);
        let can_start = self.can_start_batch(queue.queued_weight, queue.running_count - 1);
        while can_start
            && let Some(weight) = queue.items.peek_item().map(Item::get_weight)
            && (total_weight == 0 || total_weight + weight <= self.max_weight)
            && let Some(Item {
                ticket,
                input,
                sender,
            }) = queue.items.pop_item()
        {
            queue.queued_weight -= ticket.weight;
            if !sender.is_closed() {
                total_weight += weight;
                inputs.push(input);
                senders.push(sender);
            }
        }
        queue.running_count -= usize::from(inputs.is_empty());
        (!inputs.is_empty()).then_some((inputs, senders))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn blocking_batches_follow_each_other_while_the_io_thread_is_busy() {
        let (batcher, (sender, receiver)) = (Batcher::new(1, 1), std::sync::mpsc::channel());
        let mut items = [0, 1, 2].map(|input| {
            let sender = sender.clone();
            let process = move |inputs: Vec<u8>| {
                sender.send(inputs[0]).unwrap();
                inputs
            };
            Box::pin(batcher.process_item_blocking(1.into(), input, process))
        });
        // One poll queues an item. No task runs after that.
        (items.iter_mut()).for_each(|item| drop(item.now_or_never()));
        let inputs = [(); 3].map(|()| receiver.recv_timeout(Duration::from_secs(60)));
        assert_eq!(inputs, [0, 1, 2].map(Ok));
    }
}
