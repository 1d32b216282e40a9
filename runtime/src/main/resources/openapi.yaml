openapi: 3.1.0
info:
  title: Ridethrough
  version: "1"
  summary: Window aggregates that are exact, or within certain bounds.
  description: >
    Every gateway serves the whole API. After a 5xx response or no response, retry on any gateway.
    A time in a URL or header is ISO 8601 with an offset, or epoch milliseconds.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security: [{}, {bearerToken: []}]
paths:
  /v1/jobs:
    get:
      operationId: listJobs
      summary: List the jobs
      responses:
        "200":
          description: The jobs, in the order of their submission.
          content:
            application/json:
              schema:
                type: object
                properties:
                  jobs:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        id: {type: string, format: uuid}
                        state: {$ref: "#/components/schemas/JobState"}
                        queries: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: submitJob
      summary: Submit a job file
      parameters: [{name: Submission-Id, in: header, description: Equal for all attempts. Answer 404 if the job of another attempt has been deleted., schema: {type: string}}]
      requestBody:
        required: true
        content: {application/yaml: {schema: {type: string}}, application/sql: {schema: {type: string}}}
      responses:
        "201":
          description: Every gateway accepts the job's records.
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, id: {type: string, format: uuid}, warnings: {type: array, items: {type: string}}}}
        "400": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/plans:
    post:
      operationId: explainJob
      summary: Check a job file or SQL script, and submit nothing
      requestBody: {required: true, content: {application/yaml: {schema: {type: string}}, application/sql: {schema: {type: string}}}}
      responses:
        "200":
          description: The plan as text.
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, plan: {type: string}, tables: {type: array, items: {type: string}}, warnings: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: getJob
      summary: Get a job's status
      responses:
        "200":
          description: The status. It is also served while no worker answers.
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: updateJob
      summary: Change a running job to a job file
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - {name: expected_version, in: query, schema: {type: integer}, description: Answer 409 if the job has another version and another file.}
        - {name: effective_at, in: query, schema: {type: string}, description: "Accepts that a record far ahead delays the update until this time, which the 409 names."}
        - {name: discard, in: query, schema: {type: array, items: {type: string}}, description: Removed or redefined queries to stop at once. Their results are deleted.}
      requestBody: {required: true, content: {application/yaml: {schema: {type: string}}, application/sql: {schema: {type: string}}}}
      responses:
        "200":
          description: The job runs the file. `updates` are those after the expected version, and none if nothing changed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  id: {type: string, format: uuid}
                  version: {type: integer}
                  updates: {type: array, items: {$ref: "#/components/schemas/Update"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteJob
      summary: Delete a job with its input and results
      parameters: [{$ref: "#/components/parameters/JobId"}]
      responses:
        "204": {description: The job is gone and its name is free.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/definition:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: getJobDefinition
      summary: Get the job file, with the ingest right
      parameters:
        - {name: plans, in: query, schema: {type: integer}, description: "Adds `plans`, an opaque string for `ridethrough ingest`, in this format version."}
      responses:
        "200":
          description: The current file, and that of version 0.
          content:
            application/json:
              schema: {type: object, properties: {id: {type: string, format: uuid}, version: {type: integer}, definition: {type: string}, submitted_definition: {type: string}, timestamp_format: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/partitions:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: listPartitions
      summary: List every operator instance's policy, by partition
      responses:
        "200":
          description: The partitions whose worker has reported recently.
          content:
            application/json:
              schema:
                type: object
                properties:
                  partitions:
                    type: array
                    items:
                      type: object
                      properties:
                        partition: {type: integer}
                        worker_id: {type: string}
                        standby_id: {type: [string, "null"]}
                        sealed_time_millis: {type: integer, format: int64}
                        lag_millis: {type: [integer, "null"], format: int64}
                        replay_backlog_millis: {type: integer, format: int64}
                        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/records:
    parameters: [{$ref: "#/components/parameters/Job"}]
    post:
      operationId: sendRecords
      summary: Send up to 64 MiB of records
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - {name: Producer-Id, in: header, schema: {type: string}}
        - name: Producer-Sequence
          in: header
          description: Counts up by one. The same producer, sequence and body are counted once.
          schema: {type: integer, format: int64, minimum: 0}
        - name: Producer-Watermark
          in: header
          description: Apart from this request, the producer has no earlier record to send.
          schema: {type: string}
        - {$ref: "#/components/parameters/ProducerInstance"}
        - name: rejection_status
          in: query
          description: The status of a response that lists rejected records. Use 200 for an agent that retries every error.
          schema: {type: integer, enum: [200, 422], default: 422}
        - name: Prefer
          in: header
          description: With `rejection-ranges`, consecutive records with one message share an entry of `rejected`.
          schema: {type: string}
      requestBody:
        content:
          text/csv: {schema: {type: string}}
          application/x-ndjson: {schema: {type: string}}
          application/json: {schema: {type: array, items: {type: object}}}
          application/vnd.apache.arrow.stream: {}
      responses:
        "200":
          description: Every record is acknowledged, unless `rejection_status` is 200 and it is listed.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestReply"}}}
        "422":
          description: The listed records are rejected, and all others are acknowledged.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestReply"}}}
        4XX: {$ref: "#/components/responses/Problem"}
        5XX: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/tables/{table}/rows:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {name: table, in: path, required: true, schema: {type: string}}
    post:
      operationId: changeTableRows
      summary: Upsert or delete up to 64 MiB of a table's rows, all or none
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - {name: action, in: query, schema: {type: string, enum: [upsert, delete], default: upsert}}
        - name: part
          in: query
          description: Makes the request a part of a load, which has its own Producer-Id and sequences from 0.
          schema: {type: string, enum: [more, last]}
        - {name: Producer-Id, in: header, schema: {type: string}}
        - name: Producer-Sequence
          in: header
          description: The same producer, sequence and body apply once, and get the first reply.
          schema: {type: integer, format: int64, minimum: 0}
      requestBody:
        content:
          text/csv: {schema: {type: string}}
          application/x-ndjson: {schema: {type: string}}
          application/json: {schema: {type: array, items: {type: object}}}
          application/vnd.apache.arrow.stream: {}
      responses:
        "200":
          description: The change is durable.
          content:
            application/json:
              schema:
                type: object
                required: [accepted, effective_at]
                properties:
                  accepted: {type: integer}
                  effective_at:
                    type: [string, "null"]
                    format: date-time
                    description: The event time from which it applies; null for all times.
                  warnings: {type: array, items: {type: string}}
        "202":
          description: The table has valid_from, so this part is durable, but applies only with the last one.
          content: {application/json: {schema: {type: object, properties: {accepted: {type: integer}}}}}
        4XX: {$ref: "#/components/responses/Problem"}
        5XX: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getTableRow
      summary: The current row of a key
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The row, with a property for each column.
          content: {application/json: {schema: {type: object, additionalProperties: true}}}
        4XX: {$ref: "#/components/responses/Problem"}
        5XX: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/watermark:
    parameters: [{$ref: "#/components/parameters/Job"}]
    post:
      operationId: closeWindows
      summary: Close the windows that end by a time
      parameters: [{$ref: "#/components/parameters/JobId"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [timestamp], properties: {timestamp: {type: [string, integer]}}}
      responses:
        "200":
          description: The job's ingest status.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/source/reset:
    parameters: [{$ref: "#/components/parameters/Job"}]
    post:
      operationId: resetSource
      summary: Resume a paused Kafka source
      parameters: [{$ref: "#/components/parameters/JobId"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Needs either `to` or `offsets`.
              properties:
                to: {type: string, description: "`earliest`, `latest` or a time."}
                offsets: {type: object, additionalProperties: {type: integer, format: int64}, description: The next offsets by partition.}
                topic_id: {type: string, description: The ID that the topic must have. Required if the job has not read it.}
                reset_count: {type: integer, description: The number of resets that the job must have had.}
      responses:
        "200":
          description: The source is reset.
          content:
            application/json:
              schema:
                type: object
                properties:
                  topic_id: {type: string}
                  reset_count: {type: integer}
                  last_gap: {type: [string, "null"], description: Null if this reset has skipped nothing.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/producers/{id}:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {name: id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: deleteProducer
      summary: Stop a producer from holding windows open
      parameters: [{$ref: "#/components/parameters/JobId"}, {$ref: "#/components/parameters/ProducerInstance"}]
      responses:
        "204": {description: The producer holds no window.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/load:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: getStoredLoad
      summary: Tell `ridethrough ingest` which of its batches the job has
      parameters:
        - {name: producer_id, in: query, schema: {type: string}}
      responses:
        "200":
          description: An opaque string.
          content:
            application/json:
              schema: {type: object, properties: {load: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/loads:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: getRegisteredLoads
      summary: Tell `ridethrough ingest` which records other loads may have
      responses:
        "200":
          description: An opaque string.
          content:
            application/json:
              schema: {type: object, properties: {loads: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: registerLoad
      summary: Register a load of `ridethrough ingest`
      parameters:
        - {name: registration_count, in: query, required: true, schema: {type: integer}}
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "204": {description: The load is registered unless another registration has intervened.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/rejected:
    parameters: [{$ref: "#/components/parameters/Job"}]
    get:
      operationId: listRejectedRecords
      summary: List the rejected records
      description: >-
        An attempt that ended with 5xx or no reply may leave entries, so send records again only
        from a 422 answer.
      parameters: [{$ref: "#/components/parameters/Cursor"}]
      responses:
        "200":
          description: One page, oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rejected: {type: array, items: {$ref: "#/components/schemas/Rejection"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/queries/{query}/results:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {$ref: "#/components/parameters/Query"}
      - {$ref: "#/components/parameters/KeyFilter"}
    get:
      operationId: listResults
      summary: List the current version of each window, oldest first
      parameters:
        - {name: from, in: query, description: The smallest window start., schema: {type: string}}
        - {name: to, in: query, description: Windows start before this time., schema: {type: string}}
        - {name: end_from, in: query, description: The smallest window end., schema: {type: string}}
        - {name: end_to, in: query, description: An exclusive limit on window ends., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {$ref: "#/components/parameters/Cursor"}
        - {name: format, in: query, description: Overrides Accept., schema: {type: string, enum: [json, csv]}}
      responses:
        "200":
          description: One page. Large results make it shorter than `limit`. CSV has the whole range.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [results, next]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/Result"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/queries/{query}/results/latest:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {$ref: "#/components/parameters/Query"}
      - {$ref: "#/components/parameters/KeyFilter"}
    get:
      operationId: getLatestResult
      summary: Get the newest window's result
      responses:
        "200":
          description: The result, whatever its status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
        "404": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/queries/{query}/results/stream:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {$ref: "#/components/parameters/Query"}
      - {$ref: "#/components/parameters/KeyFilter"}
    get:
      operationId: streamResults
      summary: Follow the results as Server-Sent Events
      parameters:
        - {name: end_from, in: query, description: The same as `from` for the window end., schema: {type: string}}
        - name: from
          in: query
          description: Begin with the current versions from this window start on, and omit earlier windows.
          schema: {type: string}
        - name: Last-Event-ID
          in: header
          description: Resume with each window that has changed since this event.
          schema: {type: string}
        - name: Keep-Alive-Millis
          in: header
          description: The interval of comment lines while there is no event. The response repeats the header.
          schema: {type: integer, minimum: 50, maximum: 2000}
      responses:
        "200":
          description: Each event has an `id` and one `data` line with a Result.
          headers:
            Query-Id:
              description: The `id` of the query in the job's status.
              schema: {type: string}
            Start-Event-ID:
              description: The `Last-Event-ID` to send if the stream ends before its first event.
              schema: {type: string}
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{job}/queries/{query}/late-records:
    parameters:
      - {$ref: "#/components/parameters/Job"}
      - {$ref: "#/components/parameters/Query"}
    get:
      operationId: listLateWindows
      summary: List the windows that omit late records, oldest first
      parameters:
        - {name: from, in: query, description: The smallest window start., schema: {type: string}}
        - {name: to, in: query, description: Windows start before this time., schema: {type: string}}
        - {name: end_from, in: query, description: The smallest window end., schema: {type: string}}
        - {name: end_to, in: query, description: An exclusive limit on window ends., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [windows, next_from, retained_from]
                properties:
                  windows: {type: array, items: {$ref: "#/components/schemas/LateWindow", type: object}}
                  next_from: {$ref: "#/components/schemas/OptionalTime", description: The `from` of the next page.}
                  next_end_from: {$ref: "#/components/schemas/OptionalTime", description: The `end_from` of the next page.}
                  retained_from:
                    $ref: "#/components/schemas/OptionalTime"
                    description: The counts of windows that start earlier are unknown. Null if all are known.
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: List the workers, gateways and brokers
      responses:
        "200":
          description: The members and the recently departed nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/brokers:
    get:
      operationId: listBrokers
      summary: List the brokers, also while the log has no quorum
      responses:
        "200":
          description: The brokers as this gateway knows them.
          content:
            application/json:
              schema:
                type: object
                properties:
                  brokers: {$ref: "#/components/schemas/Brokers"}
                  fault_tolerance: {type: integer, description: The racks that the log survives while all brokers are ready.}
                  tolerated_rack_losses: {type: integer, description: How many more it survives at present.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/brokers/{broker}:
    parameters: [{$ref: "#/components/parameters/Broker"}]
    delete:
      operationId: removeBroker
      summary: Remove a drained broker for good
      parameters:
        - {name: accept_data_loss, in: query, description: Removes a broker that is down without a drain., schema: {type: boolean}}
      responses:
        "204": {description: It is removed.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/brokers/{broker}/drain:
    parameters: [{$ref: "#/components/parameters/Broker"}]
    post:
      operationId: drainBroker
      summary: Move a broker's records and vote to the other brokers
      responses:
        "204": {description: "The drain has begun. It is refused with 409 if too few brokers or racks would remain."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: activateBroker
      summary: Undo a drain
      responses:
        "204": {description: The broker is active.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the named tokens, without their secrets
      responses:
        "200":
          description: The tokens, by name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      summary: Create a token that is limited to a job prefix
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
      responses:
        "201":
          description: The only response with the secret. It is refused with 409 if the name is taken.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{token}:
    parameters: [{name: token, in: path, required: true, description: The token's name., schema: {type: string}}]
    delete:
      operationId: revokeToken
      summary: Revoke a token, and end its streams
      parameters: [{name: Token-Id, in: header, description: Answer 404 unless the token has this `id`., schema: {type: string}}]
      responses:
        "204": {description: It is revoked. A gateway that cannot write its revocations answers 409 and revokes nothing.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{token}/confirm:
    parameters: [{name: token, in: path, required: true, description: The token's name., schema: {type: string}}]
    post:
      operationId: confirmToken
      summary: Accept a token again that the restore of a backup has suspended
      responses:
        "204": {description: It is not suspended.}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the node's Prometheus metrics
      responses:
        "200": {description: The Prometheus text format., content: {text/plain: {}}}
  /healthz:
    get:
      operationId: checkLiveness
      summary: Check that the process is alive
      security: []
      responses:
        "200": {description: It is alive.}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node has joined and caught up
      security: []
      responses:
        "200": {description: It is ready.}
        "503": {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: Required when the cluster has credentials, as it always has off loopback.
  parameters:
    Broker: {name: broker, in: path, required: true, schema: {type: string}}
    Job: {name: job, in: path, required: true, schema: {type: string}}
    JobId: {name: Job-Id, in: header, description: Answer 404 unless the job has this `id`., schema: {type: string, format: uuid}}
    ProducerInstance: {name: Producer-Instance, in: header, description: Separates the holds of processes that use one producer ID in turn., schema: {type: string}}
    Query: {name: query, in: path, required: true, schema: {type: string}}
    Cursor: {name: cursor, in: query, description: The `next` of the previous page., schema: {type: string}}
    KeyFilter:
      name: keys
      in: query
      description: Parameters named `key.COLUMN`, such as `key.district_id=7`, select groups.
      style: form
      explode: true
      schema: {type: object, additionalProperties: {type: string}}
  responses:
    Problem:
      description: An error (RFC 9457). 429 and 503 carry `Retry-After`.
      content:
        application/problem+json:
          schema:
            type: object
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
  schemas:
    Token:
      type: object
      required: [name, rights, job_prefix]
      properties:
        name: {type: string}
        id: {type: string, readOnly: true}
        rights: {type: array, items: {type: string, enum: [ingest, read, admin]}}
        job_prefix: {type: string, description: Empty for all jobs.}
        created_at: {type: string, format: date-time, readOnly: true}
        suspended: {type: boolean, description: True from the restore of a backup until it is confirmed., readOnly: true}
        token: {type: string, description: The secret., readOnly: true}
    Time: {type: string, format: date-time}
    OptionalTime: {type: [string, "null"], format: date-time}
    Status: {type: string, enum: [unavailable, approximate, exact]}
    JobState: {type: string, enum: [running, degraded, recovering, suspended, waiting]}
    Columns:
      type: array
      items: {type: object, properties: {name: {type: string}, type: {type: string}}}
    Result:
      type: object
      required: [query, window_start, window_end, version, status, revision, final, closed_at, groups]
      properties:
        query: {type: string}
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        version: {type: integer, format: int64}
        status: {$ref: "#/components/schemas/Status"}
        revision: {type: integer, format: int64, description: "0 at the window's close, and 1 more for each revision with late records."}
        final: {type: boolean, description: Whether no version follows.}
        closed_at: {$ref: "#/components/schemas/Time"}
        open: {type: boolean, description: "Only in an unavailable version whose window had not closed; closed_at is then the time of publication."}
        reason: {type: string, description: Why the window is unavailable.}
        groups:
          type: array
          items:
            type: object
            required: [key, status, rows]
            properties:
              key: {type: object, additionalProperties: true}
              status: {$ref: "#/components/schemas/Status"}
              rows:
                type: array
                items:
                  type: object
                  description: Column values. A number can have more digits than a double holds.
                  additionalProperties: true
                  properties:
                    bounds:
                      type: object
                      description: Inclusive lower and upper bounds, by column. Absent if exact.
                      additionalProperties: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
    Rejection:
      type: object
      additionalProperties: true
      properties:
        index: {type: integer}
        count: {type: integer, description: "The number of records from `index` on. Only with `Prefer: rejection-ranges`."}
        unconfirmed: {type: boolean, description: Present if another attempt may have counted this record.}
        reason: {type: string, enum: [late, future, invalid]}
        message: {type: string}
    LateWindow:
      type: [object, "null"]
      properties:
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        late_record_count: {type: integer, format: int64}
    IngestReply:
      type: object
      required: [accepted]
      properties:
        accepted: {type: integer}
        rejected: {type: array, items: {$ref: "#/components/schemas/Rejection"}}
        warnings: {type: array, items: {type: string}}
    IngestStatus:
      type: object
      properties:
        mode: {type: [string, "null"], enum: [backfill, live, null]}
        watermark: {$ref: "#/components/schemas/OptionalTime"}
        closed_until: {$ref: "#/components/schemas/OptionalTime"}
        late_until: {$ref: "#/components/schemas/OptionalTime", description: Up to which windows take no more records.}
        final_until: {$ref: "#/components/schemas/OptionalTime"}
        holding_producer: {type: [string, "null"]}
        source_error: {type: [string, "null"]}
        sink_error: {type: [string, "null"]}
        kafka_source:
          type: [object, "null"]
          description: Null without a Kafka source. A lag is null while it is unknown.
          properties:
            holding_partition: {type: [integer, "null"]}
            hold_reason: {type: [string, "null"], enum: [backlog, open_transaction, behind, silent, topic_silent, throttled, null]}
            holding_since: {$ref: "#/components/schemas/OptionalTime"}
            lag_messages: {type: [integer, "null"], format: int64}
            lag_seconds: {type: [number, "null"]}
            last_gap: {type: [string, "null"], description: The last loss of messages in the topic.}
            cluster_id: {type: [string, "null"]}
            topic_id: {type: [string, "null"]}
            reset_count: {type: integer}
            ended: {type: boolean, description: Whether every message before source.kafka.end is committed.}
        producers:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              watermark: {$ref: "#/components/schemas/OptionalTime"}
              next_sequence: {type: integer, format: int64}
              state: {type: string, enum: [active, timed_out, behind]}
    Job:
      $ref: "#/components/schemas/IngestStatus"
      type: object
      properties:
        name: {type: string}
        id: {type: string, format: uuid}
        state: {$ref: "#/components/schemas/JobState"}
        problems:
          type: array
          description: Why the job is degraded.
          items:
            type: object
            required: [code, cause, remedy]
            properties:
              code: {type: string, enum: [missing_input, suspect_windows, plan_conflict, oversized_window, log_full, result_index_full, log_slow, brokers_down, source_error, source_paused, sink_error, table_loading, table_error]}
              cause: {type: string}
              remedy: {type: string}
        suspension_reason: {type: [string, "null"], description: "The worker with its memory or exception, the free disk space, or a window that is too large to build; and the remedy."}
        exact_until: {$ref: "#/components/schemas/OptionalTime"}
        rejections:
          type: [array, "null"]
          description: Totals since the job's submission. Null until the gateway has read the job's ledger.
          items:
            type: object
            properties:
              reason: {type: string, enum: [late, future, invalid]}
              record_count: {type: integer, format: int64}
              unconfirmed_count: {type: integer, format: int64, description: Rejections of batches that may be old repeats.}
              last_rejected_at: {$ref: "#/components/schemas/OptionalTime"}
        missing_input:
          type: array
          description: Event time ranges with acknowledged blocks that are on no replica. Beyond 4,096 in a partition, the closest ones are joined.
          items:
            type: object
            properties:
              from: {$ref: "#/components/schemas/Time"}
              to: {$ref: "#/components/schemas/Time"}
              partitions: {type: array, items: {type: integer}}
        last_refusal:
          type: [object, "null"]
          description: The last limit of the job that caused a 429, or paused the Kafka source.
          properties:
            message: {type: string}
            refused_at: {$ref: "#/components/schemas/Time"}
        input_rows_per_second: {type: [number, "null"]}
        lag_millis: {type: [integer, "null"], format: int64, description: How long ago the oldest pane closed that a partition has not processed.}
        replay_backlog_millis: {type: [integer, "null"], format: int64, description: The most event time that any partition still has to replay.}
        partition_count: {type: integer}
        previous_partition_count: {type: [integer, "null"], description: The partitions that also run until those of an update have caught up.}
        reporting_partition_count: {type: integer}
        unassigned_partition_count: {type: integer}
        unprotected_partition_count: {type: integer}
        root_merger: {type: [string, "null"], description: The worker at the root of the merge tree.}
        backup_mode: {type: string}
        input_needed_from: {$ref: "#/components/schemas/OptionalTime"}
        checkpoints:
          type: array
          description: One element for each operator that has had a checkpoint.
          items:
            type: object
            properties:
              queries: {type: array, items: {type: string}}
              partition_count: {type: integer}
              covers_until: {$ref: "#/components/schemas/OptionalTime"}
              age_millis: {type: [integer, "null"], format: int64}
              size_bytes: {type: integer, format: int64}
              verified_count: {type: integer, format: int64}
              written_bytes: {type: integer, format: int64}
              input_bytes: {type: integer, format: int64}
        recoveries:
          type: array
          items:
            type: object
            properties:
              started_at: {$ref: "#/components/schemas/Time"}
              ended_at: {$ref: "#/components/schemas/OptionalTime"}
              workers: {type: array, items: {type: string}}
              pending_partition_count: {type: integer}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
        tables:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              primary_key: {type: string}
              partitioned: {type: boolean, description: Otherwise every worker has a copy.}
              kafka:
                type: [object, "null"]
                properties:
                  topic: {type: string}
                  loaded: {type: boolean, description: It has been read up to its end at the start.}
                  unread_offset_count: {type: integer, format: int64}
                  invalid_message_count: {type: integer, format: int64}
                  last_invalid_message: {type: [string, "null"]}
                  error: {type: [string, "null"]}
        source:
          type: object
          properties:
            name: {type: string}
            columns: {$ref: "#/components/schemas/Columns"}
            partition_key: {type: string}
            event_time: {type: string}
            watermark_delay_millis: {type: integer, format: int64}
            allowed_lateness_millis: {type: integer, format: int64}
            revision_interval_millis: {type: [integer, "null"], format: int64}
        queries: {type: array, items: {$ref: "#/components/schemas/Query"}}
        removed_queries: {type: array, items: {$ref: "#/components/schemas/Query"}}
        partitions:
          type: array
          items:
            type: object
            properties:
              partition: {type: integer}
              primary: {type: [string, "null"]}
              standby: {type: [string, "null"]}
              successor: {type: [string, "null"]}
              ready: {type: boolean}
        version: {type: integer, description: The number of updates.}
        updates: {type: array, items: {$ref: "#/components/schemas/Update"}, description: "The last 10, oldest first."}
        definition: {type: string}
    Update:
      type: object
      properties:
        version: {type: integer}
        applied_at: {type: string, format: date-time}
        changes:
          type: array
          items:
            type: object
            properties:
              kind: {enum: [column_added, query_added, query_changed, query_removed, query_discarded, error_budget, delay_target, retention, setting, input_setting]}
              name: {type: [string, "null"], description: "The query, column or setting."}
              previous_value: {type: [string, "null"]}
              value: {type: [string, "null"]}
              effective_at:
                type: string
                format: date-time
                description: >
                  The event time from which a column is read or an input setting applies; the start of an added or changed query's first window; the end of a removed
                  query's last window; the time after which the windows of a new budget end; otherwise the time of the update.
    Query:
      type: object
      properties:
        name: {type: string}
        id: {type: string, description: Changes when the query is discarded or the job is submitted again.}
        window_kind: {type: string}
        window_size_millis: {type: integer, format: int64}
        window_slide_millis: {type: integer, format: int64}
        window_offset_millis: {type: integer, format: int64}
        time_zone: {type: [string, "null"]}
        error_budget: {type: object, properties: {relative: {type: number}, absolute: {type: number}}}
        key_columns: {$ref: "#/components/schemas/Columns"}
        row_columns: {$ref: "#/components/schemas/Columns"}
        value_columns: {type: array, items: {type: string}}
        ranking_limit: {type: [integer, "null"]}
        window_count: {type: integer}
        inexact_window_count: {type: integer}
        outdated_window_count: {type: integer, format: int64, description: The windows that await a revision.}
        oldest_inexact_windows:
          type: array
          maxItems: 5
          items:
            type: object
            properties:
              window_start: {$ref: "#/components/schemas/Time"}
              window_end: {$ref: "#/components/schemas/Time"}
        newest_late_window: {$ref: "#/components/schemas/LateWindow"}
        latest:
          type: [object, "null"]
          properties:
            window_end: {$ref: "#/components/schemas/Time"}
            next_window_end: {$ref: "#/components/schemas/Time"}
            status: {$ref: "#/components/schemas/Status"}
            published_at: {$ref: "#/components/schemas/Time"}
    Operator:
      type: object
      properties:
        name: {type: string}
        queries: {type: array, items: {type: string}}
        instance_count: {type: integer}
        policy:
          type: object
          properties:
            frequency: {type: string}
            interval_millis: {type: [integer, "null"], format: int64}
            completeness: {type: string}
            relative_error: {type: number}
        policies:
          type: array
          items:
            type: object
            properties: {frequency: {type: string}, completeness: {type: string}, instance_count: {type: integer}}
        inputs: {type: object, description: The measurements behind the policy., additionalProperties: {type: number}}
        cost:
          type: object
          properties:
            backup_count: {type: integer, format: int64}
            backup_bytes: {type: integer, format: int64}
            cpu_seconds: {type: number}
        if_rack_fails:
          type: object
          properties: {delay_millis: {type: integer, format: int64}, relative_error: {type: number}}
    Brokers:
      type: array
      items:
        type: object
        properties:
          id: {type: string}
          rack: {type: string}
          url: {type: string}
          state: {type: string, enum: [active, draining, drained, removed]}
          raft_role: {type: string, enum: [leader, follower, none]}
          live: {type: boolean}
          partition_count: {type: integer, description: The input partitions of which it may hold records.}
          drain_obstacle: {type: [string, "null"], description: Names the failed brokers for which its drain is waiting.}
    Cluster:
      type: object
      properties:
        gateway: {type: string, description: The ID of the gateway that answered.}
        time: {$ref: "#/components/schemas/Time"}
        jobs: {type: array, items: {type: string}}
        false_suspicion_count: {type: integer, format: int64}
        fault_tolerance: {type: integer, description: The racks that the log survives while all brokers are ready.}
        tolerated_rack_losses: {type: integer, description: "How many more racks may be lost at present, with their brokers, gateways and workers."}
        brokers: {$ref: "#/components/schemas/Brokers"}
        nodes:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              role: {type: string, enum: [worker, gateway]}
              rack: {type: string}
              url: {type: string}
              status: {type: string, enum: [active, draining, failed, left]}
              since: {$ref: "#/components/schemas/Time"}
              primary_count: {type: integer}
              standby_count: {type: integer}
