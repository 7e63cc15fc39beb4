"""Generates transactions from the gateway's grammar, and writes each in any of its equal spellings."""

import base64
import datetime
import random
import re
import unicodedata
import uuid
from dataclasses import dataclass, field

from network import ROOT
from plain_messages import get_date, write_agent, write_message

LINES = [line.split() for line in (ROOT / "crates/iso20022/src/grammar.txt").read_text().splitlines()]
TYPES = [words for words in LINES if words[0] != "message"]
MESSAGES = {words[1]: int(words[2]) for words in LINES if words[0] == "message"}
DEFINITIONS = [name for name in MESSAGES if name.startswith(("pacs.008", "pacs.004"))]
PATTERN_SAMPLES = ["12", "DE", "EUR", "AB12", "DE00123456", "BANKDEFF", "A" * 18 + "01", "+49-123", "AB" * 32]
PATTERN_SAMPLES.append("3f1c9a52-7b04-4e6d-9c21-5d8e0a7b6f43")
# The test sets these itself.
FIXED_NAMES = {"IntrBkSttlmDt", "InstgAgt", "InstdAgt", "OrgnlIntrBkSttlmAmt", "OrgnlTxRef"}


@dataclass
class Node:
    name: str
    spellings: list[str] = field(default_factory=lambda: [""])
    children: list["Node"] = field(default_factory=list)
    attributes: str = ""

    def write_xml(self, generator: random.Random) -> str:
        content = generator.choice(self.spellings) + "".join(child.write_xml(generator) for child in self.children)
        return f"<{self.name}{self.attributes}>{content}</{self.name}>" + generator.choice(["", "\n  "])


def list_rules(type_index: int) -> list[tuple[str, int, int]]:
    """Returns the name, type and minimum count of each child."""
    return [(name, int(index), int(count)) for name, index, count, _ in (w.split(":") for w in TYPES[type_index][1:])]


def spell_decimal(number: int) -> list[str]:
    return [str(number), f"0{number}", f"+{number}.", f" {number}.00 ", f"{number:030}"]


def spell_time(generator: random.Random, has_date: bool) -> list[str]:
    time = datetime.datetime(2026, 1, 5, tzinfo=datetime.UTC) + datetime.timedelta(seconds=generator.randrange(86_400))
    zones = [datetime.timezone(datetime.timedelta(minutes=minutes)) for minutes in (0, 330, -600)]
    texts = [time.astimezone(zone).isoformat()[0 if has_date else 11 :] for zone in zones]
    texts = [text[:-6] + fraction + text[-6:] for text in texts for fraction in (".12", ".120", ".12" + "0" * 12)]
    return [*texts, texts[0].replace("+00:00", "Z")]


def list_spellings(generator: random.Random, name: str, keyword: str, facets: list[str]) -> list[str]:
    match keyword:
        case "text" if int(facets[0]) <= 2 and int(facets[1]) >= 8:
            text = f"é{generator.randrange(1000)}"
            return [text, unicodedata.normalize("NFD", text), text.replace("é", "&#233;"), f"<![CDATA[{text}]]>"]
        case "text":
            return ["x" * int(facets[0])]
        case "pattern" if name in ("BICFI", "AnyBIC"):
            return ["BANKDEFF", "BANKDEFFXXX"]
        case "pattern":
            return [next(text for text in PATTERN_SAMPLES if re.fullmatch(facets[0], text))]
        case "enum":
            return [generator.choice(facets)]
        case "decimal" | "amount":
            return spell_decimal(generator.randrange(1, 10))
        case "boolean":
            return generator.choice([["true", "1"], ["false", " 0 "]])
        case "binary":
            text = base64.b64encode(generator.randbytes(9)).decode()
            return [text, f"{text[:4]} {text[4:]}"]
        case "date":
            return ["2026-01-05", "2026-01-05Z", " 2026-01-05+00:00"]
        case "year":
            return ["2026", "2026Z"]
        case "any":
            return [f'<a xmlns="urn:a" xmlns:{p}="urn:b" {p}:b="1" c="2">x</a>' for p in "pq"] + [
                '<r:a xmlns:r="urn:a" xmlns:s="urn:b" c="2" s:b="1">x</r:a>'
            ]
    return spell_time(generator, keyword == "date_time")


def generate_node(generator: random.Random, name: str, type_index: int, rate: float) -> Node:
    keyword, *facets = TYPES[type_index]
    if keyword not in ("sequence", "choice"):
        attributes = ' Ccy="EUR"' if keyword == "amount" else ""
        return Node(name, list_spellings(generator, name, keyword, facets), attributes=attributes)
    rules = list_rules(type_index)
    if keyword == "choice":
        rules = [generator.choice(rules)]
    else:
        rules = [rule for rule in rules if rule[2] > 0 or generator.random() < rate]
    return Node(name, children=[generate_node(generator, child, index, rate * 0.6) for child, index, _ in rules])


class Transaction:
    """One payment of member 0 to member 1, with an amount that identifies it."""

    def __init__(self, generator: random.Random, definition: str, amount: int) -> None:
        self.amount, self.is_return = amount, definition.startswith("pacs.004")
        self.name = "TxInf" if self.is_return else "CdtTrfTxInf"
        body_type = list_rules(MESSAGES[definition])[0][1]
        type_index = next(index for name, index, _ in list_rules(body_type) if name == self.name)
        self.order = [name for name, _, _ in list_rules(type_index)]
        children = generate_node(generator, self.name, type_index, 0.3).children
        self.nodes = {node.name: node for node in children if node.name not in FIXED_NAMES}
        amount_name = "RtrdIntrBkSttlmAmt" if self.is_return else "IntrBkSttlmAmt"
        self.nodes[amount_name] = Node(amount_name, spell_decimal(amount), attributes=' Ccy="EUR"')
        self.uetr = str(uuid.UUID(int=generator.getrandbits(128), version=4))
        self.reference = generator.choice([[str(amount), f"00{amount}"], [f"TX {amount}", f"TX  {amount}"]])
        # The identifiers that its forms may state. One that always has a UETR may also change its date.
        self.strengths = generator.choice([[2], [1], [0], [1, 2], [1, 2]])

    def remove_new_spellings(self) -> None:
        """Leaves the spellings that release 0.5.0 accepts."""
        nodes = list(self.nodes.values())
        for node in nodes:
            nodes += node.children
            node.spellings = [text for text in node.spellings if "0" * 12 not in text]

    def list_dates(self) -> list[str]:
        return [get_date(), get_date(-1)] if self.strengths == [2] or self.is_return else [get_date()]

    def write_xml(self, generator: random.Random, has_group_agents: bool, has_group_date: bool) -> str:
        nodes, strength = dict(self.nodes), generator.choice(self.strengths)
        if self.is_return:
            nodes |= {"RtrId": Node("RtrId", self.reference), "OrgnlUETR": Node("OrgnlUETR", [self.uetr])}
        else:
            ids = [Node("EndToEndId", self.reference), Node("TxId", [f"T{self.amount}"]), Node("UETR", [self.uetr])]
            nodes["PmtId"] = Node("PmtId", children=ids[: strength + 1])
        if not has_group_date or generator.random() < 0.3:
            nodes["IntrBkSttlmDt"] = Node("IntrBkSttlmDt", self.list_dates())
        for member, name in enumerate(["InstgAgt", "InstdAgt"]):
            if not has_group_agents or generator.random() < 0.3:
                bic = Node("BICFI", [f"BANKZZ0{member}", f"BANKZZ0{member}XXX"])
                nodes[name] = Node(name, children=[Node("FinInstnId", children=[bic])])
        return Node(self.name, children=[nodes[name] for name in self.order if name in nodes]).write_xml(generator)


def write_batch(generator: random.Random, definition: str, transactions: list[Transaction]) -> bytes:
    """Returns a message with one form of each of `transactions`, whose header may state their date and agents."""
    has_agents, has_date = generator.random() < 0.5, generator.random() < 0.5
    return write_message(
        *(transaction.write_xml(generator, has_agents, has_date) for transaction in transactions),
        date=get_date() if has_date else None,
        defaults=write_agent("InstgAgt", 0) + write_agent("InstdAgt", 1) if has_agents else "",
        definition=definition,
    )
