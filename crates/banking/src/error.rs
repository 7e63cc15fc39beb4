//! The errors that determine the exit status of a command.

/// The error of a command whose transfers may still take effect.
#[derive(Debug)]
pub struct OutcomeOpen(pub String);

impl OutcomeOpen {
    /// The exit status of such a command.
    pub const EXIT_STATUS: u8 = 3;

    /// The context of a failure before this run sent a row, which an earlier run may have sent.
    pub fn before_sending() -> Self {
        Self("nothing was sent by this run".into())
    }

    /// Marks `error` unless it is [`InvalidInput`] or marked: an earlier run may have sent the rows.
    pub fn mark_error(self, error: anyhow::Error) -> anyhow::Error {
        match error.is::<InvalidInput>() || error.is::<Self>() {
            true => error,
            false => error.context(self),
        }
    }
}

impl std::fmt::Display for OutcomeOpen {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{}; the outcome is open, so retry under the same ids and do not pay in another way",
            self.0
        )
    }
}

/// The error of a command that lacks an answer or a proof, and so neither confirms nor refutes
/// anything. It has the exit status of [`OutcomeOpen`].
#[derive(Debug)]
pub struct Inconclusive(pub String);

impl std::fmt::Display for Inconclusive {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The error of a command whose arguments or rows are invalid, so that repeating it changes nothing.
#[derive(Debug)]
pub struct InvalidInput(pub String);

impl InvalidInput {
    /// Marks `error`, which must come from a check that does no I/O.
    pub fn mark_error(error: anyhow::Error) -> anyhow::Error {
        error.context(Self("invalid input".into()))
    }
}

impl std::fmt::Display for InvalidInput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Rows are invalid, and one names a member that the configuration lacks. A later one may have it.
#[derive(Debug)]
pub struct UnknownMemberError(pub String);

impl std::fmt::Display for UnknownMemberError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for UnknownMemberError {}
