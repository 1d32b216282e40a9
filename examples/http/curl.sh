#!/usr/bin/env bash
# Submits a job, sends records, closes their window, prints its result, and deletes the job.
# Usage: examples/http/curl.sh [GATEWAY_URL]
set -euo pipefail
gateway_url=${1:-http://127.0.0.1:8109}
job_url=$gateway_url/v1/jobs/page_views

call_api() {
  curl --silent --show-error --fail-with-body --write-out '\n' "$@"
}

call_api "$gateway_url/v1/jobs" --header 'Content-Type: application/yaml' \
  --data-binary "@$(dirname "$0")/page-views.yaml"
trap 'call_api --request DELETE "$job_url"' EXIT

# With the producer headers, a repeated request is counted once.
call_api "$job_url/records" --header 'Content-Type: text/csv' \
  --header 'Producer-Id: curl-example' --header 'Producer-Sequence: 0' --data-binary @- <<'CSV'
user_id,page,ts
1,/home,2026-03-01T12:00:05Z
2,/home,2026-03-01T12:00:20Z
1,/pricing,2026-03-01T12:00:41Z
CSV

call_api "$job_url/watermark" --header 'Content-Type: application/json' \
  --data '{"timestamp": "2026-03-01T12:01:00Z"}'

# The latest result is 404 until the workers have published the window.
curl --silent --fail --retry 30 --retry-delay 1 --retry-all-errors --write-out '\n' \
  "$job_url/queries/views_per_minute/results/latest?key.page=/home" | grep .
