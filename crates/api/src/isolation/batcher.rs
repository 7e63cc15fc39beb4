//! Processing of many requests' items together.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::ApiError;

type OutputSender<Output> = oneshot::Sender<Result<Output, ApiError>>;

struct Queue<Input, Output> {
    /// Each input with its weight.
    items: VecDeque<(usize, Input, OutputSender<Output>)>,
    is_running: bool,
}

/// Runs one batch at a time. What arrives meanwhile forms the next, so batches grow with the load
/// and an idle batcher adds no delay.
pub(crate) struct Batcher<Input, Output> {
    max_weight: usize,
    queue: Mutex<Queue<Input, Output>>,
}

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    pub fn new(max_weight: usize) -> Arc<Self> {
        let queue = Mutex::new(Queue {
            items: VecDeque::new(),
            is_running: false,
        });
        Arc::new(Self { max_weight, queue })
    }

    /// Returns the output for `input`. `process` maps inputs to outputs, in order. All callers must
    /// pass equivalent functions.
    pub async fn process_item<F: Future<Output = Result<Vec<Output>, ApiError>> + Send>(
        self: &Arc<Self>,
        weight: usize,
        input: Input,
        process: impl Fn(Vec<Input>) -> F + Send + 'static,
    ) -> Result<Output, ApiError> {
        let (sender, receiver) = oneshot::channel();
        let was_running = {
            let mut queue = self.queue.lock();
            queue.items.push_back((weight, input, sender));
            std::mem::replace(&mut queue.is_running, true)
        };
        if !was_running {
            let batcher = self.clone();
            tokio::spawn(async move {
                while let Some((inputs, senders)) = batcher.take_batch() {
                    let mut outputs = process(inputs).await.map(Vec::into_iter);
                    for sender in senders {
                        let _ = sender.send(match &mut outputs {
                            Ok(outputs) => Ok(outputs.next().expect("each input has an output")),
                            Err(error) => Err(error.clone()),
                        });
                    }
                }
            });
        }
        receiver.await.map_err(|_| ApiError::shutting_down())?
    }

    fn take_batch(&self) -> Option<(Vec<Input>, Vec<OutputSender<Output>>)> {
        let mut queue = self.queue.lock();
        let (mut inputs, mut senders, mut total_weight) = (Vec::new(), Vec::new(), 0);
        while let Some((weight, input, sender)) = (queue.items).pop_front_if(|(weight, ..)| {
            total_weight == 0 || total_weight + *weight <= self.max_weight
        }) {
            if !sender.is_closed() {
                total_weight += weight;
                inputs.push(input);
                senders.push(sender);
            }
        }
        queue.is_running = !inputs.is_empty();
        queue.is_running.then_some((inputs, senders))
    }
}
