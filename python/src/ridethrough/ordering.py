"""Finds the order of a frame's event times, which may be text."""

import re
from datetime import datetime

import pyarrow
import pyarrow.compute

# The fields of a job's timestamp_format, which is a Java pattern, as those of strptime.
STRPTIME_FIELDS = {
    "yyyy|uuuu": "%Y",
    "yy|uu": "%y",
    "MMMM": "%B",
    "MMM": "%b",
    "MM?": "%m",
    "dd?": "%d",
    "HH?": "%H",
    "hh?": "%I",
    "a": "%p",
    "mm?": "%M",
    "ss?": "%S",
    "S{1,6}": "%f",
    "X+|x+|Z{1,3}": "%z",
}
PATTERN_TOKEN = re.compile(r"'([^']*)'|([A-Za-z])\2*|.")
TEXT_TYPES = [pyarrow.timestamp("ns", "UTC"), pyarrow.timestamp("ns"), pyarrow.float64()]


def sort_indexes(times: pyarrow.ChunkedArray, timestamp_format: str | None) -> pyarrow.Array:
    """Returns the row indexes in order of time. Raises ValueError if a text cannot be read."""
    if pyarrow.types.is_string(times.type) or pyarrow.types.is_large_string(times.type):
        times = _parse_times(pyarrow.compute.utf8_trim_whitespace(times), timestamp_format)
    return pyarrow.compute.sort_indices(times)


def _parse_times(texts: pyarrow.ChunkedArray, timestamp_format: str | None) -> pyarrow.Array:
    errors = []
    if timestamp_format is not None and not timestamp_format.startswith("epoch_"):
        try:
            return _parse_pattern(texts, timestamp_format)
        except ValueError as error:
            errors.append(error)
    for value_type in TEXT_TYPES:
        try:
            return texts.cast(value_type)
        except pyarrow.ArrowInvalid as error:
            errors.append(error)
    raise ValueError(str(errors[0]))


def _parse_pattern(texts: pyarrow.ChunkedArray, timestamp_format: str) -> pyarrow.Array:
    strptime_format = PATTERN_TOKEN.sub(_convert_token, timestamp_format)
    encoded = texts.combine_chunks().dictionary_encode()
    times = [datetime.strptime(text, strptime_format) for text in encoded.dictionary.to_pylist()]
    return pyarrow.array(times, pyarrow.timestamp("us", "UTC")).take(encoded.indices)


def _convert_token(token: re.Match[str]) -> str:
    quoted_text, letter = token.groups()
    if letter is None:
        return (quoted_text or token.group()[0]).replace("%", "%%")
    for pattern, field in STRPTIME_FIELDS.items():
        if re.fullmatch(pattern, token.group()):
            return field
    raise ValueError(f"the field {token.group()} of timestamp_format is not supported here")
