"""The exceptions, which the native module raises too."""

from collections.abc import Sequence

from ._native import SignedTransfer


class VerificationError(ValueError):
    """Data is malformed, or its proof does not verify."""


class MembershipError(ValueError):
    """The latest proved configuration does not admit a member or its key."""


class UnavailableError(TimeoutError):
    """No verified answer arrived in time. Submitted transfers may still take effect; submitting them again is safe."""

    # All signed transfers of the failed `submit_transfers` call.
    transfers: Sequence[SignedTransfer] = ()


class AccessError(UnavailableError):
    """A certificate is expired or otherwise invalid, or lacks the role for the request. Retrying does not help."""


class SigningError(UnavailableError):
    """A hardware security module did not sign. Repeating the call is safe."""
