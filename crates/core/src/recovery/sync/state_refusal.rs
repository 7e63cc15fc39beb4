//! Why a received state is not restored (R11).

/// Why [`super::restore_state`] refused a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateRefusal {
    #[error("the state is not the one that its block commits to")]
    FalseState,
    #[error("the certificate of the state's block is not from a quorum of its slot")]
    FalseCertificate,
    /// An honest peer can cause it.
    #[error("the state's slot has no commitment, or its validators or totals are not known yet")]
    Unverifiable,
}
