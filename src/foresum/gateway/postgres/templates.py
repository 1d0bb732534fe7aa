"""Postgres's `to_timestamp`, `to_date` and `to_char` of times, respelled as DuckDB's functions.

Tools such as Superset write every time filter with them. A call is respelled only if its template
is a plain string, and each field of that has a twin. Any other is left to fail by its name.
"""

import re

from foresum.model.sql.lexing import Token, literal

FUNCTIONS = {
    "to_timestamp": ("CAST(strptime", " AS TIMESTAMPTZ)"),
    "to_date": ("CAST(strptime", " AS DATE)"),
    "to_char": ("strftime", ""),
}
"""What stands in place of each name, and what follows the call."""
NUMBERS = {"YYYY": "%Y", "MM": "%m", "DD": "%d", "HH24": "%H", "HH12": "%I", "HH": "%I", "MI": "%M"}
NUMBERS |= {"SS": "%S", "MS": "%g", "US": "%f", "DDD": "%j", "IYYY": "%G", "IW": "%V"}
FIELDS = NUMBERS | {name.lower(): code for name, code in NUMBERS.items()}
FIELDS |= {"Mon": "%b", "FMMonth": "%B", "Dy": "%a", "FMDay": "%A", "AM": "%p", "PM": "%p"}
PART = re.compile(
    rf'(?i:SSSS)|{"|".join(sorted(FIELDS, key=len, reverse=True))}|"[^"\\%]*"|.', re.S
)
"""`SSSS` is a field of its own, which has no twin."""


def respelled(tokens: list[Token]) -> list[Token]:
    tokens, opened = list(tokens), []
    for at, token in enumerate(tokens):
        if token.text == "(":
            opened.append(at)
        elif token.text == ")" and opened and (start := opened.pop()):
            name, comma, template = tokens[start - 1], tokens[at - 2], tokens[at - 1]
            is_call = name.kind == "word" and name.name in FUNCTIONS and comma.text == ","
            if is_call and template.text[0] == "'" and (format := _format(template.value)):
                before, after = FUNCTIONS[name.name]
                unsaid = {}
                if name.name != "to_char" and "%I" in format and "%p" not in format:
                    unsaid["%p"] = "AM"  # Postgres takes 12 for midnight then, and DuckDB for noon
                if name.name != "to_char" and "%Y" not in format and "%G" not in format:
                    unsaid["%Y"] = "2000"  # Postgres takes 1 BC, which is a leap year too
                    after = f" - to_years(2000){after}"
                if unsaid:
                    before, format = f"{before}(", "|".join((format, *unsaid))
                    tokens[at - 2] = comma._replace(text=f") || '|{'|'.join(unsaid.values())}',")
                tokens[start - 1] = name._replace(text=before)
                tokens[at - 1] = template._replace(text=literal(format))
                tokens[at] = token._replace(text=f"){after}")
    return tokens


def _format(template: str) -> str | None:
    codes = []
    for part in PART.findall(template):
        is_text = part in " -/:.,_" or (len(part) > 1 and part[0] == '"')
        if not (is_text or part in FIELDS):
            return None
        codes.append(part.strip('"') if is_text else FIELDS[part])
    return "".join(codes)
