"""`transfer.signature` in a receipts file. Validators confirm the repeat of a paid body whatever its signature is."""

from .bundle import TAG_SUFFIX
from .configuration import Configuration
from .genesis import Genesis
from .receipt import Receipt
from .transfer import SignedTransfer

ABSENT_SIGNATURE = bytes(64)
FALSE_SIGNATURE = (
    "transfer.signature is neither receipt.signature nor a signature of the debtor; "
    "`delmora transfer status FILE --receipts NEW_FILE` fetches the receipts again"
)


def replace_unproved_signature(transfer: SignedTransfer, receipt: Receipt) -> SignedTransfer:
    if transfer.signature == (signature := receipt.get_signature()):
        return transfer
    # A bundle tag cannot be encoded without its bundle.
    return SignedTransfer(transfer.body, ABSENT_SIGNATURE if signature.endswith(TAG_SUFFIX) else signature)


class SignatureChecker:
    def __init__(self, genesis: Genesis) -> None:
        self.genesis, self.configurations = genesis, [genesis.initial_configuration]

    def list_configurations(self) -> list[Configuration]:
        for proof in self.genesis.configuration_proofs[len(self.configurations) - 1 :]:
            self.configurations.append(self.configurations[-1].apply_amendment(proof["amendment"]))
        return self.configurations

    def has_false_signature(self, transfer: SignedTransfer, proved_signature: bytes) -> bool:
        """Return whether it has another signature that is valid in no known configuration."""
        if transfer.signature in (proved_signature, ABSENT_SIGNATURE):
            return False
        debtor, creditor = transfer.debtor_member, transfer.creditor_member
        key_maps = (configuration.member_keys for configuration in self.list_configurations())
        public_keys = {keys[debtor] for keys in key_maps if debtor in keys and creditor in keys}
        return not any(transfer.is_signed_by(self.genesis, key) for key in public_keys)
