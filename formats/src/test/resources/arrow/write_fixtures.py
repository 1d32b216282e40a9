"""Rewrites the fixtures in this directory. Needs pyarrow and polars."""
from decimal import Decimal
from pathlib import Path
from typing import Any

import polars
import pyarrow as pa

DIRECTORY = Path(__file__).parent
TIME_MILLIS = 1_800_000_000_000
IDS = [2**63 - 1, -(2**63), 7]
NAMES = ["Zoë", None, "a name longer than twelve bytes"]
STRUCTS: list[dict[str, Any] | None] = [{"a": [1], "b": "x"}, None, {"a": [], "b": None}]


def build_table(**overrides: pa.Array | pa.ChunkedArray | None) -> pa.Table:
    columns = {
        "id": pa.array(IDS, pa.int64()),
        "ts": pa.array([TIME_MILLIS] * 3, pa.timestamp("ms", "UTC")),
        "count": pa.array([1, None, 100], pa.int32()),
        "price": pa.array([Decimal("1.25"), Decimal("-3"), None], pa.decimal128(10, 2)),
        "name": pa.array(NAMES),
        "flag": pa.array([True, False, None]),
    } | overrides
    return pa.table({name: array for name, array in columns.items() if array is not None})


def write_stream(name: str, table: pa.Table, batch_rows: int | None = None, **options: Any) -> None:
    with pa.ipc.new_stream(
        DIRECTORY / f"{name}.arrows", table.schema, options=pa.ipc.IpcWriteOptions(**options)
    ) as writer:
        writer.write_table(table, batch_rows)


write_stream("plain", build_table())
write_stream("three-batches", build_table(), 1)
write_stream("legacy-framing", build_table(), use_legacy_format=True)
write_stream(
    "other-types",
    build_table(
        ts=pa.array([TIME_MILLIS * 10**6 + 999_999] * 3, pa.timestamp("ns")),
        count=pa.array([1, None, 100], pa.uint8()),
        price=pa.array([Decimal("1.25"), Decimal("-3"), None], pa.decimal256(40, 10)),
        name=pa.array(NAMES, pa.large_utf8()),
    ),
)
write_stream(
    "floats",
    build_table(
        ts=pa.array([TIME_MILLIS // 1000] * 3, pa.timestamp("s", "Europe/Paris")),
        count=pa.array([1.0, None, 100.0]),
        price=pa.array([1.2500000000000002, -3.0, None]),
    ),
)
write_stream(
    "dictionary",
    build_table(
        ts=pa.array([TIME_MILLIS] * 3, pa.int64()),
        count=pa.array([1, None, 100], pa.int16()).dictionary_encode(),
        name=pa.array(NAMES).dictionary_encode(),
    ),
    2,
)
write_stream(
    "dictionary-deltas",
    build_table(
        name=pa.chunked_array(
            [
                pa.DictionaryArray.from_arrays(pa.array([0, None], pa.int8()), NAMES[:1]),
                pa.DictionaryArray.from_arrays(pa.array([1], pa.int8()), NAMES[::2]),
            ]
        )
    ),
    emit_dictionary_deltas=True,
)
extra = build_table(
    nested=pa.array(STRUCTS),
    nothing=pa.nulls(3),
    tag=pa.array(["x", "y", "x"]).dictionary_encode(),
    view=pa.array(NAMES, pa.string_view()),
)
extra = extra.select(extra.column_names[::-1])
write_stream("extra-columns", extra.rename_columns([name.upper() for name in extra.column_names]))
polars.from_arrow(build_table()).write_ipc_stream(DIRECTORY / "polars.arrows")
write_stream(
    "invalid-values",
    build_table(
        id=pa.array([2**63, 1, 7], pa.uint64()),
        price=pa.array([Decimal("1"), Decimal("1.255"), Decimal("2")], pa.decimal128(10, 3)),
    ),
)
write_stream(
    "many-panes",
    pa.table(
        {
            "id": pa.array([1] * 258, pa.int8()),
            "ts": pa.array(range(0, 2_580_000, 10_000), pa.timestamp("ms", "UTC")),
            "price": pa.array([2] * 258, pa.int8()),
        }
    ),
)
write_stream("ascii", build_table(name=pa.array(["ab", "", "cde"])), 2)
write_stream("compressed", build_table(), compression="zstd")
write_stream("missing-column", build_table(price=None))
write_stream("list-column", build_table(count=pa.array([[1], [2], [3]])))
with pa.ipc.new_file(DIRECTORY / "file-format.arrows", build_table().schema) as file_writer:
    file_writer.write_table(build_table())

LONG_ROW_COUNT = 8_000_001
long_table = pa.table(
    {
        "id": pa.array((index % 127 for index in range(LONG_ROW_COUNT)), pa.int8()),
        "ts": pa.DictionaryArray.from_arrays(
            pa.array([0] * (LONG_ROW_COUNT - 1) + [None], pa.int8()), [TIME_MILLIS]
        ),
        "note": pa.nulls(LONG_ROW_COUNT),
    }
)
with pa.output_stream(DIRECTORY / "long-batch.arrows.gz") as gzip_stream:
    with pa.ipc.new_stream(gzip_stream, long_table.schema) as long_writer:
        long_writer.write_table(long_table)
