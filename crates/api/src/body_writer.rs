//! Streamed response bodies, with backpressure and bounded memory.

use axum::body::Body;
use bytes::Bytes;
use futures_util::stream;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::memory::Priority;
use crate::limits::HTTP_BUFFER_BYTES;

/// One chunk is in the channel, one waits for flow control, and one exceeds the HTTP buffer.
const BUFFERED_CHUNK_COUNT: usize = 3;

/// The producing end of one streamed response.
pub(crate) struct BodyWriter {
    chunk_bytes: usize,
    sender: mpsc::Sender<Result<Bytes, ApiError>>,
}

impl BodyWriter {
    /// Runs `produce` as a task and returns the body that it writes. If `produce` fails or
    /// `cancellation` occurs, the body ends with an error, so no client mistakes it for complete.
    ///
    /// The buffers that a stalled reader fills are reserved first, and grow with `chunk_bytes`.
    pub fn spawn_producer<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
        caller: &Caller,
        cancellation: CancellationToken,
        chunk_bytes: usize,
        produce: impl FnOnce(Self) -> F,
    ) -> Result<Body, ApiError> {
        let byte_count = HTTP_BUFFER_BYTES + BUFFERED_CHUNK_COUNT * chunk_bytes + size_of::<F>();
        (caller.reservation).add_bytes(byte_count, Priority::Admission)?;
        let (sender, mut receiver) = mpsc::channel(1);
        let producing = Box::pin(produce(Self {
            chunk_bytes,
            sender: sender.clone(),
        }));
        caller.connection.spawner.spawn_task(async move {
            let result = tokio::select! {
                result = producing => result,
                () = sender.closed() => Ok(()),
                () = cancellation.cancelled() => Err(ApiError::shutting_down()),
            };
            if let Err(error) = result {
                let _ = sender.send(Err(error)).await;
            }
        });
        let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
        Ok(Body::from_stream(chunks))
    }

    pub async fn write_all(&self, bytes: &[u8]) {
        for chunk in bytes.chunks(self.chunk_bytes) {
            // Copied, because a slice in the connection's buffer would pin all of `bytes`.
            let permit = self.wait_until_writable().await;
            permit.send(Ok(Bytes::copy_from_slice(chunk)));
        }
    }

    /// Never completes after the client has gone, which cancels the producer.
    pub async fn wait_until_writable(&self) -> mpsc::Permit<'_, Result<Bytes, ApiError>> {
        match self.sender.reserve().await {
            Ok(permit) => permit,
            Err(_) => std::future::pending().await,
        }
    }
}
