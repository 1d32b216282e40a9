"""Finds the order of a frame's event times, which may be text."""

import contextlib
import re
from datetime import datetime, timezone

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
ISO_TIME = re.compile(r"([\d-]{10}.[\d:]{5,8})(\.\d+)? ?(?:[Zz]|([+-])(\d\d):?(\d\d)?)?")


def sort_indexes(times: pyarrow.ChunkedArray, timestamp_format: str | None) -> pyarrow.Array:
    """Returns the row indexes in order of time. Raises ValueError if most texts cannot be read."""
    if pyarrow.types.is_string(times.type) or pyarrow.types.is_large_string(times.type):
        times = _parse_times(pyarrow.compute.utf8_trim_whitespace(times), timestamp_format)
    return pyarrow.compute.sort_indices(times)


def _parse_times(texts: pyarrow.ChunkedArray, timestamp_format: str | None) -> pyarrow.Array:
    """An unreadable text, which the gateway is likely to reject, stays beside its neighbor."""
    strptime_format = None
    if timestamp_format is not None and not timestamp_format.startswith("epoch_"):
        strptime_format = PATTERN_TOKEN.sub(_convert_token, timestamp_format)
    encoded = texts.combine_chunks().dictionary_encode()
    distinct_texts = encoded.dictionary.to_pylist()
    unit_seconds = 1 if timestamp_format == "epoch_seconds" else 0.001
    seconds = [_parse_seconds(text, strptime_format, unit_seconds) for text in distinct_texts]
    times = pyarrow.array(seconds, pyarrow.float64()).take(encoded.indices)
    if times.null_count - texts.null_count > len(times) / 2:
        raise ValueError(f"{distinct_texts[seconds.index(None)]!r} is no time in the job's format")
    return pyarrow.compute.fill_null_backward(pyarrow.compute.fill_null_forward(times))


def _parse_seconds(text: str, strptime_format: str | None, unit_seconds: float) -> float | None:
    """A time without an offset counts as UTC, which keeps its order."""
    with contextlib.suppress(ValueError):
        if strptime_format is not None:
            return _convert_time(datetime.strptime(text, strptime_format))
        return float(text) * unit_seconds
    if match := ISO_TIME.fullmatch(text):
        # Python 3.10 reads only this spelling.
        time, fraction, sign, hours, minutes = match.groups()
        offset = f"{sign or '+'}{hours or '00'}:{minutes or '00'}"
        with contextlib.suppress(ValueError):
            return _convert_time(datetime.fromisoformat(time + offset)) + float(fraction or 0)
    return None


def _convert_time(time: datetime) -> float:
    return time.replace(tzinfo=time.tzinfo or timezone.utc).timestamp()


def _convert_token(token: re.Match[str]) -> str:
    quoted_text, letter = token.groups()
    if letter is None:
        return (quoted_text or token.group()[0]).replace("%", "%%")
    for pattern, field in STRPTIME_FIELDS.items():
        if re.fullmatch(pattern, token.group()):
            return field
    raise ValueError(f"the field {token.group()} of timestamp_format is not supported here")
