"""Builds and checks ISO 20022 messages with pyiso20022, which shares no code with the gateway.

With ISO20022_SCHEMA_DIRECTORY, each checked document that has an XSD there also goes through xmllint.
"""

import dataclasses
import importlib
import os
import re
import subprocess
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from pyiso20022.pacs.pacs_008_001_08 import pacs_008_001_08 as pacs008
from xsdata.formats.dataclass.context import XmlContext
from xsdata.formats.dataclass.parsers import XmlParser
from xsdata.formats.dataclass.parsers.config import ParserConfig
from xsdata.formats.dataclass.serializers import XmlSerializer
from xsdata.models.datatype import XmlDate, XmlDateTime

from network import fetch_body

CONTEXT = XmlContext()
STRICT_CONFIG = ParserConfig(fail_on_unknown_attributes=True, fail_on_converter_warnings=True)
NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:"
SAMPLE_DIRECTORY = Path(__file__).parents[2] / "crates/iso20022/tests/samples"


def check_facets(node: Any) -> None:  # noqa: ANN401
    """xsdata checks names and types, but no lengths, patterns or choices."""
    fields = [field for field in dataclasses.fields(node) if getattr(node, field.name) not in (None, [])]
    assert len(fields) == 1 or not type(node).__name__.endswith("Choice"), node
    for field in fields:
        facets, content = field.metadata, getattr(node, field.name)
        for value in content if isinstance(content, list) else [content]:
            if facets.get("type") == "Element" and dataclasses.is_dataclass(value):
                check_facets(value)
            elif isinstance(value, str):
                assert facets.get("min_length", 0) <= len(value) <= facets.get("max_length", len(value)), value
                assert re.fullmatch(facets.get("pattern", "(?s).*"), value), value
            elif isinstance(value, Decimal):
                assert len(value.normalize().as_tuple().digits) <= facets["total_digits"], value


def parse_document(xml: bytes | str) -> Any:  # noqa: ANN401
    """Returns the one child of a valid Document."""
    xml = xml.encode() if isinstance(xml, str) else xml
    root = ElementTree.fromstring(xml)
    definition = root.tag.removeprefix("{" + NAMESPACE_PREFIX).partition("}")[0]
    name = definition.replace(".", "_")
    module = importlib.import_module(f"pyiso20022.{name[:4]}.{name}.{name}")
    document = XmlParser(config=STRICT_CONFIG, context=CONTEXT).from_bytes(xml, module.Document)
    check_facets(document)
    ordered = ElementTree.fromstring(XmlSerializer(context=CONTEXT).render(document))
    assert [element.tag for element in ordered.iter()] == [element.tag for element in root.iter()]
    if (directory := os.environ.get("ISO20022_SCHEMA_DIRECTORY")) and Path(directory, f"{definition}.xsd").exists():
        command = ["xmllint", "--noout", "--schema", f"{directory}/{definition}.xsd", "-"]
        result = subprocess.run(command, input=xml, capture_output=True, check=False)
        assert result.returncode == 0, result.stderr
    return getattr(document, dataclasses.fields(document)[0].name)


def list_values(xml: bytes | str) -> list[tuple[str, dict[str, str], str | None]]:
    return [(item.tag, item.attrib, None if len(item) else item.text) for item in ElementTree.fromstring(xml).iter()]


def build_agent(bic: str) -> Any:  # noqa: ANN401
    institution = pacs008.FinancialInstitutionIdentification18(bicfi=bic)
    return pacs008.BranchAndFinancialInstitutionIdentification6(fin_instn_id=institution)


def generate_uetr() -> str:
    return str(uuid.uuid4())


@dataclasses.dataclass
class Payment:
    uetr: str | None = dataclasses.field(default_factory=generate_uetr)
    amount: str = "1.00"
    currency: str = "EUR"
    debtor_bic: str = "BANKZZ00XXX"
    creditor_bic: str = "BANKZZ01XXX"
    end_to_end_id: str = "NOTPROVIDED"
    date: str = "2026-01-05"

    def build_transaction(self) -> Any:  # noqa: ANN401
        return pacs008.CreditTransferTransaction39(
            pmt_id=pacs008.PaymentIdentification7(end_to_end_id=self.end_to_end_id, uetr=self.uetr),
            intr_bk_sttlm_amt=pacs008.ActiveCurrencyAndAmount(value=Decimal(self.amount), ccy=self.currency),
            intr_bk_sttlm_dt=XmlDate.from_string(self.date),
            chrg_br=pacs008.ChargeBearerType1Code.SLEV,
            dbtr=pacs008.PartyIdentification135(nm="Zoë Confidential"),
            dbtr_agt=build_agent(self.debtor_bic),
            cdtr_agt=build_agent(self.creditor_bic),
            cdtr=pacs008.PartyIdentification135(nm="山田 <&> Payee"),
        )


def build_pacs008(*payments: Payment, **header_fields: object) -> bytes:
    """Each call has another MsgId and CreDtTm."""
    defaults = {
        "msg_id": uuid.uuid4().hex,
        "cre_dt_tm": XmlDateTime.utcnow(),
        "nb_of_txs": str(len(payments)),
        "ctrl_sum": sum(Decimal(payment.amount) for payment in payments),
        "sttlm_inf": pacs008.SettlementInstruction7(sttlm_mtd=pacs008.SettlementMethod1Code.CLRG),
    }
    body = pacs008.FitoFicustomerCreditTransferV08(
        grp_hdr=pacs008.GroupHeader93(**defaults | header_fields),
        cdt_trf_tx_inf=[payment.build_transaction() for payment in payments],
    )
    return XmlSerializer(context=CONTEXT).render(pacs008.Document(fito_ficstmr_cdt_trf=body)).encode()


def build_pacs028(*transactions: str) -> bytes:
    header = "<GrpHdr><MsgId>Q1</MsgId><CreDtTm>2026-01-05T10:00:00Z</CreDtTm></GrpHdr>"
    body = header + "".join(f"<TxInf>{content}</TxInf>" for content in transactions)
    namespace = f"{NAMESPACE_PREFIX}pacs.028.001.03"
    return f'<Document xmlns="{namespace}"><FIToFIPmtStsReq>{body}</FIToFIPmtStsReq></Document>'.encode()


def list_statuses(report: Any) -> list[str]:  # noqa: ANN401
    """Returns `ACSC`, or the status with its reason code, for each transaction of a pacs.002."""
    return [
        " ".join([transaction.tx_sts, *(reason.rsn.cd for reason in transaction.sts_rsn_inf)])
        for transaction in report.tx_inf_and_sts
    ]


def post_message(url: str, message: bytes, path: str = "/payments") -> list[str]:
    return list_statuses(parse_document(fetch_body(url + path, message)))
