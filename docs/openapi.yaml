openapi: 3.0.3
info:
  title: neroli HTTP API
  version: "1"
  description: >-
    Every node serves the same API. A loopback address uses plain HTTP, and any other address uses
    TLS. The page (`/` and its static files) needs no token and holds no data. A request with the
    header `Neroli-Cluster-Id` gets 421 from a node whose `cluster_id` differs. Beside the statuses
    that an operation lists, any request can get an `ErrorReply` with 400 (malformed, an unknown
    query parameter or an ambiguous ID prefix), 405, 413, 421, 500 or 503 (overload).
security:
  - token: []
paths:
  /v1/jobs:
    post:
      summary: Submit one puzzle
      description: >-
        The body is at most 1 MiB. `text/plain` is one puzzle in any format that the node reads.
        429 and 503 mean "not known to be accepted": retry with the same key.
      parameters:
        - name: Idempotency-Key
          in: header
          description: The same key, puzzle and options give the same job on any node.
          schema: {type: string, minLength: 1, maxLength: 256}
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/target"
        - $ref: "#/components/parameters/board_size"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/file_stem"
        - name: max_positions
          in: query
          description: The job fails once it has found more positions than this. 0 is no limit.
          schema: {type: integer, format: int64, minimum: 0}
        - name: hardest_start
          in: query
          description: Also find the position that is farthest from the goal.
          schema: {type: boolean}
        - name: analyze
          in: query
          description: Also compute `analysis`. The job fails if the puzzle is too large for that.
          schema: {type: boolean}
        - name: solution_only
          in: query
          description: Stop at the optimal solution. Needs a goal, and excludes `hardest_start`.
          schema: {type: boolean}
        - name: method
          in: query
          description: With `solution_only`, any other value than `auto` forces that method, and implies `force`.
          schema: {type: string, enum: [auto, exhaustive, bounded]}
        - name: max_seconds
          in: query
          description: The job fails after this much search time. 0 is no limit.
          schema: {type: number, minimum: 0, maximum: 1000000000}
        - name: priority
          in: query
          description: The job's share of a busy cluster. It does not enter the job ID.
          schema: {$ref: "#/components/schemas/Priority"}
        - name: representation
          in: query
          description: Any other value than `auto` forces that representation, and implies `force`.
          schema: {type: string, enum: [auto, positions, matrices, labels]}
        - name: force
          in: query
          description: Search even if a stored result exists.
          schema: {type: boolean}
        - name: tag
          in: query
          description: A label for lists, of at most 128 bytes. It does not affect the job's ID.
          schema: {type: string}
        - $ref: "#/components/parameters/wait"
      requestBody: {$ref: "#/components/requestBodies/Puzzle"}
      responses:
        "202": {$ref: "#/components/responses/Job"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Deleted"}
        "413": {$ref: "#/components/responses/Error"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
    get:
      summary: Find and sort jobs
      description: >-
        A listed job has no `statistics.timeline`. Repeat the other parameters with `cursor`.
      parameters:
        - {name: tag, in: query, description: Only jobs with this tag., schema: {type: string}}
        - name: name
          in: query
          description: Only jobs whose name contains this text, in either case.
          schema: {type: string}
        - name: state
          in: query
          description: Only jobs in one of these states, separated by commas.
          schema: {type: string}
        - name: since
          in: query
          description: >-
            Only jobs submitted on or after this date or time: `2025-03-31`, `2025-03-31T18:00` or
            `2025-03-31T18:00:30.250+02:00`. Without an offset, it is in UTC.
          schema: {type: string}
        - name: until
          in: query
          description: Like `since`, but up to the end of that day, minute, second or fraction.
          schema: {type: string}
        - name: sort
          in: query
          description: >-
            A job without that figure sorts below all others. A job that was not complete at the first
            page keeps that position on all pages, so that it is listed once. If the nodes have
            forgotten those jobs, after a restart of all or after many other such lists, the cursor can get 400.
          schema:
            type: string
            enum: [submitted_at, name, optimal_moves, reachable_positions, id]
            default: submitted_at
        - name: order
          in: query
          description: The default is `asc` for names, and otherwise `desc`.
          schema: {type: string, enum: [asc, desc]}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [jobs, next_cursor]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  next_cursor: {type: string, nullable: true}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/jobs/{id}:
    get:
      summary: Read a job
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Retry"}
    delete:
      summary: Erase a job from every node and worker
      description: Repeat the request until both lists are empty. After 503, the job may be deleted.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The job is deleted for good.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, state, unconfirmed_nodes, unconfirmed_workers]
                properties:
                  id: {type: string}
                  state: {type: string, enum: [deleted]}
                  unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedIds"}
                  unconfirmed_workers: {$ref: "#/components/schemas/UnconfirmedIds"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/jobs/{id}/cancel:
    post:
      summary: Cancel a job
      description: A complete job stays complete.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {$ref: "#/components/responses/Job"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/jobs/{id}/puzzle:
    get:
      summary: Read a job's puzzle, with every default resolved
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The puzzle.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ResolvedPuzzle"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/jobs/{id}/{image}.svg:
    get:
      summary: Draw a job
      description: "`histogram` needs a complete job, and `solution` a solvable one or a `proven_solution`."
      parameters:
        - $ref: "#/components/parameters/id"
        - name: image
          in: path
          required: true
          schema: {type: string, enum: [start, solution, histogram]}
      responses:
        "200":
          description: The image.
          content:
            image/svg+xml:
              schema: {type: string}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/batch/submit:
    post:
      summary: Submit up to 1,000 puzzles
      description: The body is at most 4 MiB. A bad entry does not affect the others.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [entries]
              properties:
                entries:
                  type: array
                  maxItems: 1000
                  items: {$ref: "#/components/schemas/Submission"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/batch/get:
    post:
      summary: Read up to 1,000 jobs
      description: With `wait`, the reply comes when every job has ended or the time has passed.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody: {$ref: "#/components/requestBodies/JobIds"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/batch/cancel:
    post:
      summary: Cancel up to 1,000 jobs
      parameters:
        - name: state
          in: query
          description: Cancels only the jobs that wait for their first machines, and spares those that are `queued` because their search has paused.
          schema: {type: string, enum: [queued]}
      requestBody: {$ref: "#/components/requestBodies/JobIds"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/batch/delete:
    post:
      summary: Erase up to 1,000 jobs
      description: Without IDs, the two lists of the reply cover all jobs that were deleted before.
      requestBody: {$ref: "#/components/requestBodies/JobIds"}
      responses:
        "200":
          description: One entry per ID, in order. Each has `job` or `error`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [entries, unconfirmed_nodes, unconfirmed_workers]
                properties:
                  unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedIds"}
                  unconfirmed_workers: {$ref: "#/components/schemas/UnconfirmedIds"}
                  entries:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [status]
                      properties:
                        status: {type: integer}
                        job:
                          type: object
                          additionalProperties: false
                          required: [id, state]
                          properties:
                            id: {type: string}
                            state: {type: string, enum: [deleted]}
                        error: {$ref: "#/components/schemas/Error"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/check:
    post:
      summary: Show how a puzzle or a pack of up to 1,000 is read, without solving it
      parameters:
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/target"
        - $ref: "#/components/parameters/board_size"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/file_stem"
        - name: estimate
          in: query
          description: Add the fields `estimated_*` to the first 10 puzzles. Each takes about 0.2 s.
          schema: {type: boolean}
      requestBody: {$ref: "#/components/requestBodies/Puzzle"}
      responses:
        "200":
          description: One entry per puzzle, in input order. Each has `puzzle` or `error`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [entries]
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [line, warnings]
                      properties:
                        line: {type: integer, description: From 1. 0 is the whole text.}
                        format: {type: string}
                        puzzle: {$ref: "#/components/schemas/ResolvedPuzzle"}
                        warnings: {type: array, items: {type: string}}
                        error: {$ref: "#/components/schemas/Error"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/records:
    get:
      summary: Export job records
      parameters:
        - {name: include, in: query, description: Adds the revoked tokens., schema: {type: string, enum: [revocations]}}
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page of up to 500 jobs, or fewer if they are large, and their proven solutions.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [records, next_cursor]
                properties:
                  records: {$ref: "#/components/schemas/Records"}
                  next_cursor: {type: string, nullable: true}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
    post:
      summary: Import job records
      description: >-
        The body is at most 1,000 MiB, or 4 MiB without `Content-Length`. Importing a record twice
        changes nothing, no complete job changes, and new jobs reuse no imported result. If a
        record is invalid, contradicts or deletes a stored job, or has the result of a job that is
        unfinished, or that has failed or is cancelled while a node is not ready, the status is 400
        and none is imported. If a concurrent request causes that after the import has begun, it is 503.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [records]
              properties:
                records: {$ref: "#/components/schemas/Records"}
      responses:
        "200":
          description: A majority of the nodes has stored every record.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [imported_count]
                properties:
                  imported_count: {type: integer, format: int64}
                  deleted_count:
                    type: integer
                    format: int64
                    description: The jobs that stay deleted, if any. `imported_count` omits them.
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/cluster:
    get:
      summary: Show the nodes as this node sees them
      responses:
        "200":
          description: The cluster.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/cluster/recover:
    post:
      summary: End this node's wait for absent nodes or lost job stores
      description: >-
        If the node has not caught up, it tries for 30 s to do so from all nodes other than these.
        Changes that none of them holds are lost. `neroli cluster recover` and `bootstrap` send this
        request to every running node.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Recovery"}
      responses:
        "200":
          description: The request is accepted. `/healthz` shows when the node is ready.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recovery"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/cluster/configuration:
    get:
      summary: The newest committed list of nodes
      responses:
        "200": {$ref: "#/components/responses/Configuration"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
    post:
      summary: Take one step of a resize
      description: >-
        `neroli cluster resize` repeats this request until the reply is stable and has `nodes`. It
        changes nothing unless the cluster is in `epoch`. A resize that is joint is finished first.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [epoch, nodes]
              properties:
                epoch: {type: integer}
                nodes:
                  type: array
                  description: The target. The ID of a new node is at least `next_node_id`.
                  items: {$ref: "#/components/schemas/ConfiguredNode"}
      responses:
        "200": {$ref: "#/components/responses/Configuration"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/cluster/revocations:
    post:
      summary: Revoke client tokens forever
      description: "`neroli cluster revoke-token` sends this request. It never affects the main token."
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Revocation"}
      responses:
        "200":
          description: A majority stores it. One second later, no node accepts the tokens.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Revocation"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/cluster/forget-absent:
    post:
      summary: State that the data directories of all removed nodes and absent workers are erased
      description: "`neroli delete --forget-absent` sends this request."
      responses:
        "200":
          description: A majority stores it, and later deletions do not name these machines.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: {type: string, enum: [ok]}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/generate:
    post:
      summary: Run one attempt of `neroli generate --config`
      description: >-
        A few seconds of one core search for cards. The reply depends only on the body, and nothing
        is stored. The bodies can change with each release, so a node answers another `version`
        with 503.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It has `design`, `max_positions` and `max_work`, or all the fields of a lot.
              required: [version, seed]
              properties:
                version: {type: string}
                seed: {type: number, description: An unsigned 64-bit integer.}
                design: {type: string, description: A puzzle in canonical form.}
                max_positions: {type: integer}
                max_work: {type: integer}
                board_size: {type: integer}
                min_walls: {type: integer}
                max_walls: {type: integer}
                max_cars: {type: integer}
                max_trucks: {type: integer}
                min_moves: {type: integer}
                target_moves: {type: integer}
      responses:
        "200":
          description: The cards that it has found, which can be none.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [cards]
                properties:
                  cards:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [puzzle, optimal_moves, component_id]
                      properties:
                        puzzle: {type: string, description: In canonical form.}
                        optimal_moves: {type: integer}
                        component_id: {type: string, description: 16 hexadecimal digits.}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
  /healthz:
    get:
      summary: Tell whether this node can serve requests
      description: >-
        It has caught up, has a working job store and an unexpired certificate, and reaches a
        majority.
      security: []
      responses:
        "200":
          description: It can.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: {type: string, enum: [ok]}
        "503": {$ref: "#/components/responses/Retry"}
  /metrics:
    get:
      summary: Read this node's Prometheus metrics
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain:
              schema: {type: string}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Retry"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        Its role decides which operations get 403. For a designer, the jobs of others do not exist.
  parameters:
    id:
      name: id
      in: path
      required: true
      description: A job ID or a unique prefix of one.
      schema: {type: string}
    wait:
      name: wait
      in: query
      description: >-
        Delays the reply for up to this many seconds, until the job is complete, cancelled or
        failed. Values over 60 count as 60.
      schema: {type: number, format: double, minimum: 0}
    format:
      name: format
      in: query
      description: A name that `--format` accepts. It overrides the content type.
      schema: {type: string}
    metric:
      name: metric
      in: query
      description: Replaces the puzzle's metric.
      schema: {$ref: "#/components/schemas/Metric"}
    kind:
      name: kind
      in: query
      description: The rules of a bare grid.
      schema: {type: string, enum: [sliding, parking]}
    target:
      name: target
      in: query
      description: Replaces the target of a parking puzzle that has no goal.
      schema: {type: string}
    board_size:
      name: board_size
      in: query
      description: The side of the board of a CSV car list.
      schema: {type: integer, minimum: 2, maximum: 32}
    name:
      name: name
      in: query
      description: The name of a puzzle that gives none.
      schema: {type: string}
    file_stem:
      name: file_stem
      in: query
      description: The file's name, which can give a car list's size. The default is `name`.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: >-
        The most jobs of a page. Values over 500 count as 500. A page of large jobs has fewer, and
        a filtered one can be empty, so only a null `next_cursor` marks the last page.
      schema: {type: integer, minimum: 1, default: 100}
    cursor:
      name: cursor
      in: query
      description: The `next_cursor` of the previous page.
      schema: {type: string}
  requestBodies:
    JobIds:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [ids]
            properties:
              ids: {type: array, maxItems: 1000, items: {type: string}}
    Puzzle:
      required: true
      content:
        application/json:
          schema: {$ref: "#/components/schemas/NativePuzzle"}
        application/toml:
          schema: {type: string}
        text/csv:
          schema: {type: string}
        text/plain:
          schema: {type: string}
  responses:
    Configuration:
      description: The committed configuration.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [epoch, phase, next_node_id, nodes, awaited_node_ids]
            properties:
              epoch: {type: integer}
              phase: {type: string, enum: [stable, joining, joint, leaving]}
              next_node_id: {type: integer}
              nodes:
                type: array
                items: {$ref: "#/components/schemas/ConfiguredNode"}
              awaited_node_ids:
                type: array
                description: If any, the step was not taken, and waits for these nodes.
                items: {type: integer}
    Job:
      description: The job.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Job"}
    Batch:
      description: One entry per request entry, in order. Each has `job` or `error`.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [entries]
            properties:
              entries:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [status]
                  properties:
                    status:
                      type: integer
                      description: The HTTP status that a request for this entry alone would get.
                    job: {$ref: "#/components/schemas/Job"}
                    error: {$ref: "#/components/schemas/Error"}
    Error:
      description: The request was refused.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorReply"}
    Deleted:
      description: The job is deleted.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorReply"}
    Retry:
      description: The outcome is not known. Retry, on this node or another.
      headers:
        Retry-After:
          required: true
          schema: {type: integer}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorReply"}
  schemas:
    UnconfirmedIds:
      description: The IDs of the machines whose files may still hold the deleted jobs, also removed nodes, absent workers and nodes with `*.corrupt` files.
      type: array
      items: {type: integer, format: int64}
    Metric: {type: string, enum: [step, slide, piece, push]}
    Histogram: {type: array, items: {type: integer, format: int64}}
    Records:
      type: array
      maxItems: 1000
      items: {type: string, description: One opaque record as a line of ASCII text.}
    ErrorReply:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_request, invalid_puzzle, unauthorized, forbidden, not_found, method_not_allowed,
                 no_result, deleted, too_large, wrong_cluster, queue_full, unavailable,
                 insufficient_memory, internal]
        message: {type: string}
        required_memory_bytes: {type: integer, format: int64, description: The memory that the node could not free. A smaller request can succeed.}
        key: {type: string, description: The puzzle key that has the error.}
        row: {type: integer, description: The grid row. The first is 1.}
        column: {type: integer, description: The grid column. The first is 1.}
        text_line: {type: integer, description: The line of the submitted text. The first is 1.}
        text_column: {type: integer, description: The code point in that line. The first is 1.}
        option: {type: string, description: The parameter that resolves an ambiguous puzzle.}
        candidates:
          type: array
          items: {type: string}
          description: The values of `option` that apply, if they are known.
    Label:
      oneOf: [{type: string}, {type: integer}]
    Labels: {type: array, items: {$ref: "#/components/schemas/Label"}}
    Grid:
      description: Text with one line per row, or a list of rows.
      oneOf:
        - type: string
        - type: array
          items:
            oneOf: [{type: string}, {$ref: "#/components/schemas/Labels"}]
    NativePuzzle:
      type: object
      description: The keys of puzzle-format.md.
      additionalProperties: false
      required: [start]
      properties:
        name: {type: string}
        kind: {type: string, enum: [sliding, parking]}
        metric: {$ref: "#/components/schemas/Metric"}
        start: {$ref: "#/components/schemas/Grid"}
        goal:
          anyOf:
            - $ref: "#/components/schemas/Grid"
            - {type: array, items: {$ref: "#/components/schemas/Grid"}}
        target: {$ref: "#/components/schemas/Label"}
        exit: {type: string, enum: [right, left, top, bottom]}
        horizontal: {$ref: "#/components/schemas/Labels"}
        vertical: {$ref: "#/components/schemas/Labels"}
        interchangeable: {type: array, items: {$ref: "#/components/schemas/Labels"}}
        distinct: {type: boolean}
        allowed: {type: object, additionalProperties: {$ref: "#/components/schemas/Grid"}}
        thin_walls: {$ref: "#/components/schemas/Grid"}
        stops: {type: object, additionalProperties: {$ref: "#/components/schemas/Grid"}}
        carry: {type: boolean}
    Submission:
      type: object
      description: Has `puzzle` or `text`. The other keys are those of `POST /v1/jobs`.
      additionalProperties: false
      properties:
        puzzle: {$ref: "#/components/schemas/NativePuzzle"}
        text: {type: string, description: One puzzle in any format.}
        format: {type: string}
        name: {type: string}
        metric: {$ref: "#/components/schemas/Metric"}
        kind: {type: string, enum: [sliding, parking]}
        target: {type: string}
        board_size: {type: integer, minimum: 2, maximum: 32}
        idempotency_key: {type: string, minLength: 1, maxLength: 256}
        max_positions: {type: integer, format: int64, minimum: 0}
        hardest_start: {type: boolean}
        analyze: {type: boolean}
        solution_only: {type: boolean}
        method: {type: string, enum: [auto, exhaustive, bounded]}
        max_seconds: {type: number, minimum: 0, maximum: 1000000000}
        priority: {$ref: "#/components/schemas/Priority"}
        force: {type: boolean}
        tag: {type: string}
        representation: {type: string, enum: [auto, positions, matrices, labels]}
    Priority: {type: string, enum: [low, normal, high], default: normal}
    ResolvedPuzzle:
      type: object
      description: Cells are row-major indices.
      required: [name, kind, metric, row_count, column_count, walls, gates, pieces, goals, exits,
                 canonical_form]
      properties:
        name: {type: string}
        kind: {type: string, enum: [sliding, parking]}
        metric: {$ref: "#/components/schemas/Metric"}
        row_count: {type: integer}
        column_count: {type: integer}
        walls: {type: array, items: {type: integer}}
        gates: {type: array, items: {type: integer}}
        right_thin_walls: {type: array, items: {type: integer}, description: The cells left of a thin wall.}
        bottom_thin_walls: {type: array, items: {type: integer}, description: The cells above a thin wall.}
        carry: {type: boolean}
        pieces:
          type: array
          items:
            type: object
            required: [label, class, cells, moves_horizontally, moves_vertically, closed_cells, color]
            properties:
              label: {type: string}
              class: {type: integer, description: Pieces of one class are identical.}
              cells: {type: array, items: {type: integer}}
              moves_horizontally: {type: boolean}
              moves_vertically: {type: boolean}
              closed_cells:
                type: array
                description: The cells, other than walls, that the piece cannot cover.
                items: {type: integer}
              stops:
                type: array
                description: Where a move may end with the piece's first cell. Absent if anywhere.
                items: {type: integer}
              color: {type: string, description: "As in the images: `#rrggbb`."}
        exits:
          type: array
          description: Where a parking puzzle's target touches the frame in the goal. Empty if it fills its lane.
          items:
            type: object
            required: [cell, edge]
            properties:
              cell: {type: integer}
              edge: {type: string, enum: [right, left, top, bottom]}
        goals:
          type: array
          description: Any one suffices.
          items:
            type: object
            required: [placements, empty_cells]
            properties:
              placements:
                type: array
                items:
                  type: object
                  required: [class, alternatives]
                  properties:
                    class: {type: integer}
                    alternatives:
                      type: array
                      description: Some piece of the class covers one of these lists of cells.
                      items: {type: array, items: {type: integer}}
              empty_cells: {type: array, items: {type: integer}}
        canonical_form: {type: string, description: The text from which the job ID is computed.}
        native:
          allOf: [{$ref: "#/components/schemas/NativePuzzle"}]
          description: Only from `POST /v1/check`. The puzzle as a body for `POST /v1/jobs`.
        estimated_positions:
          type: number
          nullable: true
          description: Only with `estimate`. An upper bound of the reachable positions, sampled for a large design.
        estimated_memory_bytes: {type: number, nullable: true, description: Typical of that many positions.}
        estimated_disk_bytes: {type: number, nullable: true, description: Likewise for checkpoints.}
        estimated_cpu_seconds: {type: number, nullable: true, description: Likewise.}
    Job:
      type: object
      additionalProperties: false
      required: [id, name, state, submitted_at]
      properties:
        id: {type: string}
        name: {type: string}
        tag: {type: string}
        state:
          type: string
          description: Only `complete` is final.
          enum: [queued, running, complete, cancelled, failed]
        submitted_at: {type: string, format: date-time}
        submitted_by: {type: string, description: The token's name. Absent before release 0.5.0.}
        kind: {type: string, enum: [sliding, parking]}
        metric: {$ref: "#/components/schemas/Metric"}
        max_positions: {type: integer, format: int64}
        start: {type: string, description: The start grid. Absent if it exceeds 4 KiB.}
        force: {type: boolean, description: Present if it was requested.}
        hardest_start_requested: {type: boolean}
        representation: {type: string, description: Only if the submission forced one.}
        method: {type: string, description: Only if the submission forced one.}
        driver_id: {type: integer, description: The node that drives a queued or running job.}
        waiting_reason: {type: string, description: Why a queued job cannot proceed.}
        progress:
          type: object
          description: While running; a failed or cancelled job keeps its last. It is not a result.
          additionalProperties: false
          required: [depth, positions_so_far]
          properties:
            depth: {type: integer, format: int64}
            positions_so_far: {type: integer, format: int64}
            node_count: {type: integer}
            replayed_depth: {type: integer, format: int64, description: Only while a recovery repeats lost work.}
            unfinished_histogram: {$ref: "#/components/schemas/Histogram"}
            unfinished_distance_histogram: {$ref: "#/components/schemas/Histogram"}
            elapsed_seconds:
              type: number
              description: The search time so far, which `max_seconds` limits.
            estimated_positions:
              type: number
              nullable: true
              description: A rough extrapolation of the reachable positions. Null until it is known.
            estimated_memory_bytes:
              type: number
              description: The peak of all machines together that avoids a spill. Absent until it is known.
            estimated_disk_bytes: {type: number, description: The same for spills and checkpoints.}
            capacity_warning:
              type: string
              description: Only if the forecast exceeds the machines' memory and disks. The job continues.
            estimated_remaining_seconds:
              type: number
              nullable: true
        result: {$ref: "#/components/schemas/Result"}
        puzzle_digest:
          type: string
          description: With `result`, a hash of the puzzle without its name. `neroli verify` compares it.
        from_stored_result:
          type: boolean
          description: An earlier job of this cluster searched this puzzle, and this job ran no search.
        result_warning: {type: string, description: Only for a result that a recovery of release 0.4.0 or earlier may have falsified.}
        source_job_id: {type: string, description: That earlier job. `statistics` repeats its counters.}
        unmoved_pieces:
          type: array
          description: The pieces that the solution never moves.
          items: {type: string}
        card_notation:
          type: array
          description: The solution in the notation of the cards, such as `XR3`.
          items: {type: string}
        solution_only: {type: boolean, description: Present if it was requested.}
        max_seconds: {type: number}
        priority: {$ref: "#/components/schemas/Priority"}
        proven_solution:
          type: object
          description: On a job that is not complete. It never changes, and equals the result's.
          additionalProperties: false
          required: [optimal_moves, solution]
          properties:
            optimal_moves: {type: integer, format: int64}
            solution: {type: array, items: {$ref: "#/components/schemas/Move"}}
        lower_bound:
          type: integer
          format: int64
          description: On a started job without a proven solution, unless it has no goal or its parity excludes the goal. No solution has fewer moves, and there may be none.
        best_known_solution:
          type: object
          description: On a job without a proven solution, if one is known. It replays.
          additionalProperties: false
          required: [move_count, is_optimal, solution]
          properties:
            move_count: {type: integer, format: int64}
            is_optimal: {type: boolean, description: True if `lower_bound` has reached it. It need not be the canonical solution.}
            solution: {type: array, items: {$ref: "#/components/schemas/Move"}}
        analyze: {type: boolean, description: Present if it was requested.}
        analysis:
          type: object
          description: Present if it was requested and the job is complete.
          additionalProperties: false
          required: [component_id, removable_pieces]
          properties:
            component_id:
              type: string
              pattern: "^[0-9a-f]{16}$"
              description: Equal for starts of one component, and for their reflections and rotations.
            removable_pieces:
              type: array
              nullable: true
              items: {type: string}
              description: >-
                The sorted labels whose removal alone leaves `optimal_moves` unchanged. Null
                without a goal.
            optimal_solution_count:
              type: string
              nullable: true
              pattern: "^(0|[1-9][0-9]*)$"
              description: >-
                The number of shortest sequences of positions from the start to any goal. It and the
                next two fields are null without a goal, and absent if a release before 0.5.0 has
                stored the analysis.
            optimal_first_moves:
              type: array
              nullable: true
              items: {$ref: "#/components/schemas/Move"}
              description: The first moves of those sequences.
            first_move_notation:
              type: array
              nullable: true
              items: {type: string}
              description: The same moves in card notation.
        hardest_start:
          type: object
          description: Present if it was requested and the puzzle is solvable.
          additionalProperties: false
          required: [optimal_moves, distance_histogram, start, position]
          properties:
            optimal_moves: {type: integer, format: int64}
            distance_histogram: {$ref: "#/components/schemas/Histogram"}
            start: {type: string, description: A grid with the labels of the puzzle.}
            allowed:
              type: object
              description: >-
                Only if a piece covers a gate, which `start` cannot show. It replaces the puzzle's
                key `allowed`, and keeps the other pieces off that cell.
              additionalProperties: {type: string}
            interchangeable:
              type: array
              description: >-
                Only with `allowed`, if its masks would make distinct pieces identical. It replaces
                the puzzle's key `interchangeable`.
              items: {type: array, items: {type: string}}
            position:
              type: array
              description: The first cell of each piece, class by class and ascending within a class.
              items: {type: integer}
        statistics: {$ref: "#/components/schemas/Statistics"}
        error: {type: string, description: Only when failed. The cause and what to change.}
    Result:
      type: object
      description: Only when complete. With `solution_only`, the three counts are null.
      additionalProperties: false
      required: [reachable_positions, goal_positions, depth_histogram, solvable, optimal_moves,
                 solution]
      properties:
        reachable_positions: {type: integer, format: int64, nullable: true}
        goal_positions: {type: integer, format: int64, nullable: true}
        depth_histogram: {type: array, items: {type: integer, format: int64}, nullable: true}
        solvable: {type: boolean, nullable: true}
        optimal_moves: {type: integer, format: int64, nullable: true}
        solution:
          type: array
          nullable: true
          items: {$ref: "#/components/schemas/Move"}
    Move:
      type: object
      additionalProperties: false
      required: [piece, path]
      properties:
        piece: {type: string}
        with:
          type: array
          description: The pieces that `piece` carries or pushes, by first cell. Absent if none.
          items: {type: string}
        path: {type: string, pattern: "^[UDLR]+$"}
    Statistics:
      type: object
      description: Only when complete.
      additionalProperties: false
      required: [elapsed_seconds, positions_expanded, successors_generated, successors_sent,
                 messages_sent, bytes_sent, recoveries, peak_node_memory_bytes]
      properties:
        elapsed_seconds: {type: number, format: double}
        positions_expanded: {type: integer, format: int64}
        representation: {type: string, enum: [positions, matrices, labels]}
        method: {type: string, enum: [exhaustive, bounded], description: The search that proved the solution. Results of release 0.4.1 and earlier lack it.}
        records_expanded: {type: integer, format: int64}
        successors_generated: {type: integer, format: int64}
        successors_sent: {type: integer, format: int64}
        messages_sent: {type: integer, format: int64}
        bytes_sent: {type: integer, format: int64}
        recoveries: {type: integer, format: int64}
        peak_node_memory_bytes: {type: integer, format: int64}
        checkpoint_bytes_sent: {type: integer, format: int64}
        spilled_bytes: {type: integer, format: int64}
        load_imbalance: {type: number, format: double}
        timeline:
          type: array
          description: The depths that ran on several nodes.
          items:
            type: object
            additionalProperties: false
            properties:
              depth: {type: integer, format: int64}
              node_count: {type: integer}
              elapsed_seconds: {type: number, format: double}
              search_seconds: {type: number, format: double}
              exchange_seconds: {type: number, format: double}
              waiting_seconds: {type: number, format: double}
              checkpoint_seconds: {type: number, format: double}
              lookahead_seconds:
                type: number
                description: Search for this depth that ran while the nodes waited for the previous one.
              slowest_node_id: {type: integer}
              bytes_sent: {type: integer, format: int64}
    Recovery:
      type: object
      additionalProperties: false
      required: [without]
      properties:
        without:
          type: array
          description: The IDs of fewer than half of the nodes.
          items: {type: integer}
        bootstrap: {type: boolean, description: All job stores may be empty.}
    Revocation:
      type: object
      required: [token_digests]
      properties:
        token_digests:
          type: array
          items: {type: string, pattern: "^[0-9a-f]{64}$", description: The SHA-256 of a token.}
    ConfiguredNode:
      type: object
      additionalProperties: false
      required: [id, peer_address, http_address, machine]
      properties:
        id: {type: integer}
        peer_address: {type: string}
        http_address: {type: string}
        machine: {type: string}
        change: {type: string, enum: [stays, joins, leaves], description: Ignored in a request.}
    Cluster:
      type: object
      additionalProperties: false
      required: [cluster_id, node_id, coordinator_id, is_healthy, nodes]
      properties:
        cluster_id: {type: string, description: 16 hexadecimal digits.}
        node_id: {type: integer, description: The node that answers.}
        coordinator_id: {type: integer, nullable: true}
        is_healthy: {type: boolean}
        version: {type: string}
        thread_count: {type: integer, description: The `--threads` of this node.}
        wire_protocol_version: {type: integer, description: Only nodes of one version connect.}
        epoch: {type: integer, description: Of the newest configuration that this node knows.}
        phase: {type: string, enum: [stable, joining, joint, leaving]}
        file_epoch:
          type: integer
          description: The lower one of this node's `cluster.toml` and epoch marker. Only for an admin, in the phase `joint`.
        has_empty_majority:
          type: boolean
          description: This node waits for `cluster recover` or `cluster bootstrap`. Only for an admin.
        start_progress: {type: integer, format: int64, description: Rises while this node loads or catches up. Only for an admin.}
        has_records: {type: boolean, description: This node's job store has a record. Only for an admin.}
        awaited_node_ids:
          type: array
          description: The nodes that are absent or have no working store, while a running majority is not ready.
          items: {type: integer}
        useful_worker_count:
          type: integer
          description: How many workers the current large jobs would repay. Absent for a designer.
        token:
          type: object
          description: That of the request.
          required: [name, role]
          properties:
            name: {type: string}
            role: {type: string, enum: [reader, designer, admin]}
        workers:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, address]
            properties:
              id: {type: integer, description: New at each start of the worker.}
              address: {type: string}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, peer_address, http_address, machine, state, is_ready]
            properties:
              id: {type: integer}
              peer_address: {type: string}
              http_address: {type: string}
              machine: {type: string}
              change: {type: string, enum: [stays, joins, leaves]}
              state: {type: string, enum: [up, down]}
              is_ready: {type: boolean, description: It has caught up and can store records.}
