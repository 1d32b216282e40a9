"""Runs against the cluster at RIDETHROUGH_URL; PythonPackageIT starts one."""

import contextlib
import csv
import http.server
import io
import json
import math
import os
import threading
import time
import unittest
import unittest.mock
import urllib.request
import uuid

import pandas
import pyarrow

import ridethrough
from ridethrough.batches import MAX_BATCH_BYTES, convert_frame, encode_batches
from ridethrough.ordering import sort_indexes

URL = os.environ["RIDETHROUGH_URL"]
START = pandas.Timestamp("2024-01-01", tz="UTC")
JOB_FILE = """
name: {name}
source:
  name: readings
  columns: {{meter: VARCHAR, ts: TIMESTAMP, volts: DOUBLE}}
  partition_key: meter
  event_time: ts
  partitions: 2
tables:
  meters: {{columns: {{meter: VARCHAR, factor: INT}}, primary_key: meter}}
  tariffs:
    columns: {{meter: VARCHAR, since: TIMESTAMP, price: INT}}
    primary_key: meter
    valid_from: since
queries:
  totals:
    sql: >
      SELECT COUNT(*) AS row_count, SUM(volts) AS volts, SUM(factor) AS factors
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
      LEFT JOIN meters ON r.meter = meters.meter GROUP BY window_start, window_end
"""
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(method, path, body=None, headers={}):
    request = urllib.request.Request(URL + path, body, headers, method=method)
    with OPENER.open(request, timeout=60) as response:
        return response.read()


def create_readings(row_count):
    """Returns rows in the first 30 seconds, newest first."""
    indexes = pandas.RangeIndex(row_count)[::-1]
    return pandas.DataFrame(
        {
            "meter": pandas.Categorical([f"meter-{index % 10}" for index in indexes]),
            "ts": START + pandas.to_timedelta(indexes * 30_000 // row_count, unit="ms"),
            "volts": 230 + indexes / 7,
        }
    )


class LossyProxy(http.server.BaseHTTPRequestHandler):
    """Forwards each request, but of those with records loses the response or returns 429."""

    batch_count = 0

    def do_GET(self):
        self.send_content(200, send_request("GET", self.path))

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        LossyProxy.batch_count += 1
        if LossyProxy.batch_count % 3 == 1:
            self.send_content(429, b"{}")
            return
        headers = {name: value for name, value in self.headers.items() if name != "Host"}
        content = send_request("POST", self.path, body, headers)
        if LossyProxy.batch_count % 3 == 0:
            self.send_content(200, content)

    def do_DELETE(self):
        self.send_content(200, send_request("DELETE", self.path))

    def send_content(self, status, content):
        self.send_response(status)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_):
        pass


class SlowProxy(LossyProxy):
    """Takes 1.5 s to forward records."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(1.5)
        headers = {name: value for name, value in self.headers.items() if name != "Host"}
        with contextlib.suppress(ConnectionError):
            self.send_content(200, send_request("POST", self.path, body, headers))


class ClusterTest(unittest.TestCase):
    def setUp(self):
        self.job = f"python-{uuid.uuid4()}"
        self.submit_job()
        self.addCleanup(send_request, "DELETE", f"/v1/jobs/{self.job}")
        self.client = self.enterContext(ridethrough.Client(URL))

    def submit_job(self, settings=""):
        text = JOB_FILE.format(name=self.job)
        body = text.replace("  partitions:", settings + "  partitions:").encode()
        send_request("POST", "/v1/jobs", body, {"Content-Type": "application/yaml"})

    def wait_for_results(self, window_count):
        self.client.close_windows(self.job, START + pandas.Timedelta(seconds=30))
        deadline_seconds = time.monotonic() + 60
        while time.monotonic() < deadline_seconds:
            text = send_request("GET", f"/v1/jobs/{self.job}/queries/totals/results?format=csv")
            rows = list(csv.DictReader(io.StringIO(text.decode())))
            if [row["status"] for row in rows] == ["exact"] * window_count:
                return rows
            time.sleep(0.1)
        self.fail(f"no {window_count} exact windows in {rows}")

    def test_counts_each_row_of_an_unsorted_frame_once_although_responses_are_lost(self):
        proxy = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), LossyProxy))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.addCleanup(proxy.shutdown)
        readings = create_readings(90_000)
        meters = {"meter": ["meter-1", "meter-2"], "factor": [1, 10]}
        self.assertEqual(self.client.load_table(self.job, "meters", meters), 2)

        url = f"http://127.0.0.1:{proxy.server_port}"
        with ridethrough.Client(url, request_timeout_seconds=60) as client:
            with client.create_producer(self.job, event_time="ts") as producer:
                self.assertEqual(producer.send_frame(readings), 90_000)

        self.assertGreaterEqual(LossyProxy.batch_count, 9)
        windows = readings.groupby(readings.ts.dt.floor("10s"))
        self.assertEqual(
            [
                (int(row["row_count"]), float(row["volts"]), int(row["factors"]))
                for row in self.wait_for_results(3)
            ],
            [(30_000, math.fsum(rows.volts), 33_000) for _, rows in windows],
        )

    def test_applies_all_requests_of_a_table_load_at_one_time(self):
        send_request("DELETE", f"/v1/jobs/{self.job}")
        self.submit_job("  mode: live\n")
        with self.client.create_producer(self.job, event_time="ts") as producer:
            producer.send_frame(create_readings(1).assign(ts=pandas.Timestamp.now("UTC")))
        old_row_count = MAX_BATCH_BYTES // 10
        tariffs = {
            "meter": ["meter-1"] * (1 + old_row_count),
            "since": [START] + [START - pandas.Timedelta(days=1)] * old_row_count,
            "price": [2] + [1] * old_row_count,
        }

        self.assertEqual(self.client.load_table(self.job, "tariffs", tariffs), 1 + old_row_count)

        row = send_request("GET", f"/v1/jobs/{self.job}/tables/tariffs/rows?key=meter-1")
        self.assertEqual(json.loads(row)["price"], 2)

    def test_reports_rejected_rows_by_their_index_in_the_frame(self):
        readings = create_readings(3).assign(ts=[START + pandas.Timedelta(seconds=1), START, START])
        readings["volts"] = [math.inf, math.nan, 1.5]

        with self.client.create_producer(self.job, event_time="ts") as producer:
            with self.assertRaises(ridethrough.RejectedRowsError) as raised:
                producer.send_frame(readings)
            self.assertEqual(producer.send_frame(readings[2:]), 1)

        self.assertEqual(raised.exception.accepted_count, 2)
        self.assertEqual(
            [(row.index, row.reason) for row in raised.exception.rejections], [(0, "invalid")]
        )
        (result,) = self.wait_for_results(1)
        self.assertEqual((int(result["row_count"]), float(result["volts"])), (3, 3.0))

    def read_row_count(self, end_time):
        self.client.close_windows(self.job, end_time)
        text = send_request("GET", f"/v1/jobs/{self.job}/queries/totals/results?format=csv")
        return sum(int(row["row_count"]) for row in csv.DictReader(io.StringIO(text.decode())))

    def test_has_every_result_once_it_has_closed_the_windows(self):
        times = pandas.date_range(START, periods=2_000, freq="10s")
        with self.client.create_producer(self.job, event_time="ts") as producer:
            producer.send_frame({"meter": ["a"] * 2_000, "ts": times, "volts": [1.0] * 2_000})

        self.assertEqual(self.read_row_count(times[-1] + pandas.Timedelta(seconds=10)), 2_000)

    def test_holds_windows_for_a_producer_that_has_not_sent_a_frame_yet(self):
        send_request("DELETE", f"/v1/jobs/{self.job}")
        self.submit_job("  producer_timeout: 1m\n")
        readings = create_readings(300)
        later_readings = readings.assign(ts=readings.ts + pandas.Timedelta(seconds=30))

        with self.client.create_producer(self.job, event_time="ts") as slow_producer:
            with self.client.create_producer(self.job, event_time="ts") as fast_producer:
                fast_producer.send_frame(later_readings)
                # Without a hold, the gateway closes the earlier windows in this time.
                time.sleep(3)
                self.assertEqual(slow_producer.send_frame(readings), 300)

        self.assertEqual(self.read_row_count(START + pandas.Timedelta(seconds=60)), 600)

    def test_deletes_a_producer_that_has_sent_nothing(self):
        def count_producers():
            return len(json.loads(send_request("GET", f"/v1/jobs/{self.job}"))["producers"])

        with self.client.create_producer(self.job, event_time="ts"):
            self.assertEqual(count_producers(), 1)
        self.assertEqual(count_producers(), 0)

    def test_sorts_text_times_by_their_instant(self):
        # The clock goes back at 01:00 UTC, and the next month starts a week later.
        instants = pandas.to_datetime(
            ["2025-10-26T00:59Z", "2025-10-26T01:01Z", "2025-11-02T01:00Z"]
        )
        times = instants.tz_convert("Europe/Berlin")[::-1].repeat(30_000)
        for settings, texts in [
            ("", times.map(pandas.Timestamp.isoformat)),
            ("  timestamp_format: dd/MM/yyyy 'at' HH:mmZ\n", times.strftime("%d/%m/%Y at %H:%M%z")),
        ]:
            send_request("DELETE", f"/v1/jobs/{self.job}")
            self.submit_job(settings)
            with self.client.create_producer(self.job, event_time="ts") as producer:
                producer.send_frame(pandas.DataFrame({"meter": "a", "ts": texts, "volts": 1.0}))

            self.assertEqual(self.read_row_count(instants[-1] + pandas.Timedelta("1min")), 90_000)

    def test_refuses_a_large_frame_whose_order_is_unknown(self):
        readings = create_readings(90_000).assign(ts="soon")

        with self.client.create_producer(self.job, event_time="ts") as producer:
            with self.assertRaisesRegex(ValueError, "event_time=ts.*soon"):
                producer.send_frame(readings)
            with self.assertRaises(ridethrough.RejectedRowsError):
                producer.send_frame(readings[:1])

    def test_reads_a_named_index_and_ignores_undeclared_nested_columns(self):
        readings = create_readings(2).drop(columns="meter").rename_axis("meter")
        tags = pyarrow.array([["a"], ["b"]], pyarrow.large_list(pyarrow.string_view()))

        with self.client.create_producer(self.job, event_time="ts") as producer:
            self.assertEqual(producer.send_frame(readings), 2)
            table = pyarrow.table(create_readings(2)).append_column("tags", tags)
            self.assertEqual(producer.send_frame(table), 2)

    def test_refuses_a_declared_column_of_another_type_by_name(self):
        periods = pandas.period_range("2024-06", periods=2, freq="M")
        for values in [periods, [["a"], ["b"]]]:
            producer = self.client.create_producer(self.job, event_time="ts")
            with self.assertRaisesRegex(ridethrough.RidethroughError, "column meter has the Arrow"):
                producer.send_frame(create_readings(2).assign(meter=values))

    def test_finishes_a_request_that_takes_longer_than_the_timeout(self):
        proxy = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowProxy))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.addCleanup(proxy.shutdown)
        url = f"http://127.0.0.1:{proxy.server_port}"

        with ridethrough.Client(
            url, request_timeout_seconds=0.5, retry_timeout_seconds=30
        ) as client:
            with client.create_producer(self.job, event_time="ts") as producer:
                self.assertEqual(producer.send_frame(create_readings(3)), 3)

    def test_sends_nothing_to_a_later_job_of_the_same_name(self):
        producer = self.client.create_producer(self.job, event_time="ts")
        send_request("DELETE", f"/v1/jobs/{self.job}")
        self.submit_job()

        with self.assertRaisesRegex(ridethrough.RidethroughError, "status=404"):
            producer.send_frame(create_readings(1))
        with self.assertRaisesRegex(ridethrough.RidethroughError, "an earlier frame has failed"):
            producer.send_frame(create_readings(1))

    def test_uses_the_next_gateway_if_one_does_not_respond(self):
        silent_server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), LossyProxy))
        urls = [f"http://127.0.0.1:{silent_server.server_port}", URL]

        with ridethrough.Client(urls, request_timeout_seconds=2) as client:
            with client.create_producer(self.job, event_time="ts") as producer:
                self.assertEqual(producer.send_frame(create_readings(3)), 3)


class LocalTest(unittest.TestCase):
    def test_limits_the_batches_of_uneven_rows_and_large_dictionaries(self):
        texts = ["x" * 20_000 + str(index) for index in range(100)] + ["y"] * 50_000
        frame = {
            "view": pyarrow.array(texts, pyarrow.string_view()),
            "dictionary": pyarrow.array(texts).dictionary_encode(),
        }

        read_texts = []
        for first_index, body in encode_batches(convert_frame(frame)):
            self.assertLessEqual(len(body), MAX_BATCH_BYTES)
            self.assertEqual(first_index, len(read_texts))
            read_texts += pyarrow.ipc.open_stream(body).read_all()["dictionary"].to_pylist()
        self.assertEqual(read_texts, texts)

    def test_sorts_the_other_times_beside_an_unreadable_one(self):
        for texts, timestamp_format in [
            (["01022024", "bad", "31012024"], "ddMMyyyy"),
            (["2024-01-01T02:00+01:00", "", "2024-01-01 02:00:00.5+02"], None),
            (["1700000000000", None, "900000000000"], None),
        ]:
            indexes = sort_indexes(pyarrow.chunked_array([texts]), timestamp_format)
            self.assertEqual(indexes.to_pylist(), [2, 0, 1])

    def test_keeps_connecting_every_few_seconds_during_an_outage(self):
        failures = [TimeoutError()] * 6 + [RuntimeError()]
        with unittest.mock.patch("socket.create_connection", side_effect=failures) as connect:
            with self.assertRaises(RuntimeError):
                ridethrough.Client("http://127.0.0.1:1").create_producer("job", event_time="ts")

        self.assertEqual([call.args[1] for call in connect.call_args_list], [4] * 7)

    def test_tells_which_rejected_rows_an_earlier_attempt_may_have_counted(self):
        entry = {"reason": "late", "message": "closed"}
        rejected = [{**entry, "index": 0, "unconfirmed": True}, {**entry, "index": 1}]
        sender = unittest.mock.Mock(timestamp_format=None)
        sender.send_batch.return_value = {"accepted": 0, "rejected": rejected}

        with self.assertRaises(ridethrough.RejectedRowsError) as raised:
            ridethrough.Producer(sender, "ts").send_frame({"ts": [1, 2]})

        self.assertEqual([row.unconfirmed for row in raised.exception.rejections], [True, False])

    def test_refuses_to_send_a_token_unencrypted(self):
        with self.assertRaisesRegex(ValueError, "use https"):
            ridethrough.Client("http://gateway.invalid:8109", token="secret")
