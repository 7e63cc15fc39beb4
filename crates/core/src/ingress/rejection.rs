//! The causes for which a peer's message is refused.

/// Why a message was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    #[error("the message is for a finalized slot")]
    Stale,
    #[error("the message type is unknown to this release")]
    UnknownType,
    #[error("the signers are not known to be validators")]
    UnknownSigners,
    #[error("malformed message: {0}")]
    Malformed(&'static str),
    #[error("a signature does not verify")]
    InvalidSignature,
    #[error("a coin or coin share does not verify")]
    InvalidCoin,
}

impl Rejection {
    /// Returns whether no honest validator can be the cause, whatever its release and its progress.
    pub fn is_misbehavior(self) -> bool {
        match self {
            Self::Stale | Self::UnknownType | Self::UnknownSigners => false,
            Self::Malformed(_) | Self::InvalidSignature | Self::InvalidCoin => true,
        }
    }
}
