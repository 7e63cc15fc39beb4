"""Builds messages from text, which can have any spelling."""

import datetime
import uuid

from iso_messages import NAMESPACE_PREFIX


def get_date(day_count: int = 0) -> str:
    """Returns the UTC date `day_count` days after today."""
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(days=day_count))


def wrap_text(path: str, text: object) -> str:
    """Returns `text` inside the elements of `path`, or nothing for None."""
    names = path.split("/")
    start, end = "".join(f"<{name}>" for name in names), "".join(f"</{name}>" for name in reversed(names))
    return "" if text is None else f"{start}{text}{end}"


def write_agent(name: str, member: int) -> str:
    return wrap_text(f"{name}/FinInstnId/BICFI", f"BANKZZ{member:02}")


def write_amount(name: str, amount: str | None) -> str:
    return "" if amount is None else f'<{name} Ccy="EUR">{amount}</{name}>'


def write_transfer(
    uetr: str | None = None,
    transaction_id: str | None = None,
    end_to_end_id: str = "NOTPROVIDED",
    date: str | None = "today",
    amount: str = "1.00",
    name: str = "Müller",
    times: str = "",
    debtor: int = 0,
) -> str:
    identifiers = wrap_text("EndToEndId", end_to_end_id) + wrap_text("TxId", transaction_id) + wrap_text("UETR", uetr)
    parts = [
        wrap_text("PmtId", identifiers),
        write_amount("IntrBkSttlmAmt", amount),
        wrap_text("IntrBkSttlmDt", get_date() if date == "today" else date),
        f"{times}<ChrgBr>SLEV</ChrgBr><Dbtr/>",
        write_agent("DbtrAgt", debtor) + write_agent("CdtrAgt", 1),
        wrap_text("Cdtr/Nm", name),
    ]
    return wrap_text("CdtTrfTxInf", "".join(parts))


def write_return(
    uetr: str | None, return_id: str | None, amount: str, original_amount: str | None = None, original_ids: str = ""
) -> str:
    parts = [
        wrap_text("RtrId", return_id) + original_ids + wrap_text("OrgnlUETR", uetr),
        write_amount("OrgnlIntrBkSttlmAmt", original_amount) + write_amount("RtrdIntrBkSttlmAmt", amount),
        wrap_text("IntrBkSttlmDt", get_date()) + write_agent("InstgAgt", 0) + write_agent("InstdAgt", 1),
    ]
    return wrap_text("TxInf", "".join(parts))


def write_message(*transactions: str, date: str | None = None, defaults: str = "", definition: str = "") -> bytes:
    """Returns a pacs.008 or pacs.004 with a new MsgId. `defaults` ends its group header."""
    is_return = transactions[0].startswith("<TxInf")
    header = [
        wrap_text("MsgId", uuid.uuid4().hex) + wrap_text("CreDtTm", datetime.datetime.now(datetime.UTC).isoformat()),
        wrap_text("NbOfTxs", len(transactions)) + wrap_text("IntrBkSttlmDt", date),
        wrap_text("SttlmInf/SttlmMtd", "CLRG") + defaults,
    ]
    body = wrap_text(
        "PmtRtr" if is_return else "FIToFICstmrCdtTrf", wrap_text("GrpHdr", "".join(header)) + "".join(transactions)
    )
    definition = definition or ("pacs.004.001.10" if is_return else "pacs.008.001.08")
    return f'<Document xmlns="{NAMESPACE_PREFIX}{definition}">{body}</Document>'.encode()
