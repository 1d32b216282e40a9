"""Converts data frames to numbered requests in the Arrow stream format."""

import uuid
from collections.abc import Iterator
from typing import Any

import pyarrow

from ridethrough.transport import Transport, format_path

# Below the 1 MiB that nginx accepts by default.
MAX_BATCH_BYTES = 960 << 10


def convert_frame(frame: Any) -> pyarrow.Table:
    """Expands dictionaries and string views, since each slice of those repeats all values."""
    # A named RangeIndex would otherwise be stored only as metadata.
    has_named_index = any(getattr(getattr(frame, "index", None), "names", []))
    table = (
        pyarrow.Table.from_pandas(frame, preserve_index=True)
        if has_named_index
        else pyarrow.table(frame)
    )
    for index, field in enumerate(table.schema):
        column = table.column(index)
        if pyarrow.types.is_nested(field.type) or pyarrow.types.is_binary_view(field.type):
            # A gateway ignores this type unless the job declares the column, and then names it.
            column = pyarrow.nulls(len(column), pyarrow.list_(pyarrow.int8()))
        elif pyarrow.types.is_dictionary(field.type):
            value_type = _expand_type(field.type.value_type)
            column = pyarrow.chunked_array(
                [chunk.dictionary.cast(value_type).take(chunk.indices) for chunk in column.chunks],
                value_type,
            )
        table = table.set_column(index, field.name, column.cast(_expand_type(column.type)))
    return table.replace_schema_metadata()


def _expand_type(value_type: pyarrow.DataType) -> pyarrow.DataType:
    return pyarrow.large_string() if pyarrow.types.is_string_view(value_type) else value_type


def encode_batches(table: pyarrow.Table, first_index: int = 0) -> Iterator[tuple[int, bytes]]:
    """Yields each batch's first row index and body. Only a single row exceeds MAX_BATCH_BYTES."""
    if table.num_rows == 0:
        return
    byte_count = table.nbytes
    if byte_count <= MAX_BATCH_BYTES or table.num_rows == 1:
        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table.combine_chunks())
        body = sink.getvalue().to_pybytes()
        byte_count = len(body)
        if byte_count <= MAX_BATCH_BYTES or table.num_rows == 1:
            yield first_index, body
            return
    row_count = max(1, int(table.num_rows * 0.9 * MAX_BATCH_BYTES / byte_count))
    for index in range(0, table.num_rows, row_count):
        yield from encode_batches(table.slice(index, row_count), first_index + index)


class BatchSender:
    """Numbers the batches to one submission of a job, so that a retry of each is counted once."""

    def __init__(self, transport: Transport, job: str, name: str) -> None:
        self._transport = transport
        self._job = job
        self._producer_id = f"{name}-{uuid.uuid4()}"
        self._next_sequence = 0
        definition = transport.send_request("GET", format_path("jobs", job, "definition"), {})
        self._job_headers = {"Job-Id": definition["id"]}
        self.timestamp_format: str | None = definition.get("timestamp_format")

    def send_batch(self, path_segments: list[str], body: bytes, query: str = "") -> Any:
        headers = {
            **self._job_headers,
            "Content-Type": "application/vnd.apache.arrow.stream",
            "Producer-Id": self._producer_id,
            "Producer-Sequence": str(self._next_sequence),
        }
        self._next_sequence += 1
        path = format_path("jobs", self._job, *path_segments) + query
        return self._transport.send_request("POST", path, headers, body)

    def register_producer(self) -> None:
        """Holds the job's windows until the first batch, for up to `source.producer_timeout`."""
        headers = {**self._job_headers, "Producer-Id": self._producer_id}
        self._transport.send_request(
            "POST", format_path("jobs", self._job, "records"), headers, b""
        )

    def delete_producer(self) -> None:
        path = format_path("jobs", self._job, "producers", self._producer_id)
        self._transport.send_request("DELETE", path, self._job_headers)
