openapi: 3.1.0
info:
  title: RAS controller operator API
  version: "1"
  description: |
    Every controller serves this API over TLS. A write is accepted by any controller, and returns
    once a majority has committed it.

    A read is linearizable, or fails with 503. Every GET operation also takes the query parameter
    `allow_stale=true`, which is the default of `/status`, `/health` and `/alarms`. An answer that no
    majority has confirmed then has the header `RAS-Stale: true`.

    IDs are indices into the arrays of `/grid`. A member that ends in `_us` is a time in
    microseconds since the Unix epoch. An unknown query parameter or body member is refused.
    `x-role` is the lowest role that may call an operation: viewer, operator or engineer.
servers:
  - url: /api/v1
security:
  - bearer: []
  - session: []

paths:
  /openapi.yaml:
    get:
      summary: This document
      security: []
      responses:
        "200": {description: OK, content: {application/yaml: {}}}

  /session:
    post:
      summary: Log in
      description: Sets the session cookie, which every controller accepts for 12 hours.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [{required: [user, password]}, {required: [failover_ticket]}]
              properties:
                failover_ticket: {type: string}
                user: {type: string}
                password: {type: string}
      responses:
        "200": &session
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        default: &error {$ref: "#/components/responses/Error"}
    get:
      summary: The authenticated user
      x-role: viewer
      responses: {"200": *session, default: *error}
    delete:
      summary: Log out
      x-role: viewer
      responses:
        "200": {description: The session has ended on every controller., content: {application/json: {}}}
        "202": {description: It has ended on this controller only. The others follow when a quorum returns., content: {application/json: {}}}
        default: *error

  /status:
    get:
      summary: The state of this controller and of the scheme
      x-role: viewer
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: *error

  /stream:
    get:
      summary: Server-sent events
      x-role: viewer
      description: |
        | event | data |
        | --- | --- |
        | `status` | Status; at once, then each second. Three seconds without one mean that the data is stale. |
        | `event` | EventRecord, when this controller first hears of an event |
        | `report` | an array of `{event_id, feeder, status}`; a later report replaces an earlier one. A functional test has `confirmed` for `tripped`. |
        | `acknowledgement` | an array of `{event_id, feeder}` that a majority has committed; `feeder` is null for the event itself |
        | `alarm` | an array of Alarm that were raised, cleared or acknowledged |
        | `version` | Version, when it is committed |
        | `reset` | `{reason}`: events were missed, so read the state again |

        A client that resumes gets every event after its ID, or a `reset`. The reason is `gap` if
        this controller no longer holds them, has caught up without them or has replaced an announced event's ID, and `other_stream` if the ID is from another
        controller or from before a restart. Functional tests appear too; their IDs contain `test`.
        For a unit, `feeder` is null, and the item has `unit` too.
      parameters:
        - {name: Last-Event-ID, in: header, schema: {type: string}}
        - {name: last_event_id, in: query, schema: {type: string}, description: Used if the header is absent.}
      responses:
        "200": {description: OK, content: {text/event-stream: {}}}
        default: *error

  /grid:
    get:
      summary: Names and memberships in the model in force
      x-role: viewer
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Grid"}}}
        default: *error

  /grid/model:
    get:
      summary: The whole grid file, as docs/reference/grids.md specifies it
      x-role: viewer
      responses:
        "200": {description: OK, content: {application/json: {}}}
        default: *error

  /grid/map:
    get:
      summary: A schematic layout of the grid, computed from its branches
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  substation_positions: {type: array, items: {type: array, items: {type: number}}, description: "x and y. A branch is about 1 long."}
                  branch_substations: {type: array, items: {type: [array, "null"], items: {type: integer}}, description: "From and to; null for a retired branch."}
                  generator_substations: {type: array, items: {type: integer}}
                  contingency_elements: {type: array, items: {type: integer}, description: "A line's branch, or else the generator."}
        default: *error

  /measurements:
    get:
      summary: This controller's live frequency, and the present losses, high loadings and sheds
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  time_us: {type: integer}
                  frequency_hz: {type: [number, "null"], description: Of the main island; null without a current measurement.}
                  nominal_hz: {type: number}
                  first_stage_hz: {type: number}
                  frequency_samples: {type: array, items: {type: array, items: {type: number}}, description: "The last two minutes, each as milliseconds from time_us, and Hz."}
                  load_mw: {type: [number, "null"]}
                  import_mw: {type: [number, "null"]}
                  loaded_branches:
                    type: array
                    maxItems: 200
                    description: At 90% of their emergency rating or more, the highest first.
                    items: {type: object, properties: {branch: {type: integer}, name: {type: string}, flow_mw: {type: number}, loading_percent: {type: number}}}
                  losses:
                    type: array
                    description: The monitored elements that have not returned since their latest event.
                    items: {type: object, properties: {contingency: {type: integer}, event_id: {type: string}, detected_at_us: {type: integer}, lost_mw: {type: [number, "null"]}}}
                  sheds: {type: array, items: {type: object, properties: {substation: {type: integer}, feeder_count: {type: integer}, load_mw: {type: number}}}}
                  tripped_units: {type: array, items: {type: object, properties: {unit: {type: integer}, output_mw: {type: number}}}}
        default: *error

  /health:
    get:
      summary: Version rollout, and the state of each substation and detector
      x-role: viewer
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: *error

  /alarms:
    get:
      summary: The active alarms, most severe first
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        default: *error

  /metrics:
    get:
      summary: Prometheus metrics
      x-role: viewer
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: *error

  /tables:
    get:
      summary: The stored versions; the recent ones and those that episodes used
      x-role: viewer
      parameters: &page
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Version"}}
                  next_cursor: &cursor {type: [string, "null"], description: Null on the last page.}
        default: *error

  /tables/{version}:
    get:
      summary: A whole table
      description: The members of Version, and those that docs/reference/table-format.md specifies.
      x-role: viewer
      parameters:
        - {name: version, in: path, required: true, schema: {type: string}, description: "A number, or `active`. 0 is the local default."}
      responses:
        "200": {description: OK, content: {application/json: {}}}
        default: *error

  /zones:
    get:
      summary: Armed MW and health by zone, and the safe import limit
      x-role: viewer
      parameters: [$ref: "#/components/parameters/version"]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Zones"}}}
        default: *error

  /matrix:
    get:
      summary: The contingency-by-zone arming matrix
      x-role: viewer
      parameters: [$ref: "#/components/parameters/version"]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Matrix"}}}
        default: *error

  /entry:
    get:
      summary: What-if; the entry of a set of contingencies, checked by a power flow
      x-role: viewer
      parameters:
        - {name: contingencies, in: query, required: true, schema: {type: string}, example: "3,17", description: Up to 64 IDs.}
        - $ref: "#/components/parameters/version"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Entry"}}}
        default: *error

  /settings:
    get:
      summary: The latest committed settings
      x-role: viewer
      responses:
        "200": &revision
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        default: *error
    patch:
      summary: Change settings, all or none
      description: 409 if expected_revision is not the current revision.
      x-role: engineer
      parameters: &write [$ref: "#/components/parameters/Idempotency-Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expected_revision, changes]
              properties:
                expected_revision: {type: integer}
                changes: {$ref: "#/components/schemas/SettingsPatch"}
                comment: &comment {type: string, maxLength: 500}
      responses: {"200": *revision, default: *error}

  /settings/preview:
    post:
      summary: What a change or a rollback would do to the single entries; commits nothing
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Exactly one of the members.
              properties:
                changes: {$ref: "#/components/schemas/SettingsPatch"}
                target_revision: {type: integer}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
        default: *error

  /settings/rollback:
    post:
      summary: Commit the settings of an earlier revision as a new revision, with the present exemptions
      x-role: engineer
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expected_revision, target_revision]
              properties:
                expected_revision: {type: integer}
                target_revision: {type: integer}
                comment: *comment
      responses: {"200": *revision, default: *error}

  /settings/history:
    get:
      summary: The revisions, without their settings member
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Revision"}}
                  next_cursor: *cursor
        default: *error

  /settings/history/{revision}:
    get:
      summary: One revision
      x-role: viewer
      parameters:
        - {name: revision, in: path, required: true, schema: {type: integer}}
      responses: {"200": *revision, default: *error}

  /model:
    get:
      summary: The latest revision of the grid model, and the nodes that lack it
      x-role: viewer
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ModelStatus"}}}
        default: *error
    put:
      summary: Commit a changed grid model, or an earlier one, as a new revision
      x-role: engineer
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ModelProposal"
                - type: object
                  required: [expected_revision]
                  properties:
                    expected_revision: {type: integer, description: Of the model.}
                    expected_settings_revision: {type: integer}
                    comment: *comment
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ModelCommit"}}}
        default: *error

  /model/preview:
    post:
      summary: What a change of the grid model would do; commits nothing
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ModelProposal"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ModelPreview"}}}
        default: *error

  /model/history:
    get:
      summary: Revision 0 of the grid model, and the latest 32
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/ModelRevision"}}
                  next_cursor: *cursor
        default: *error

  /model/history/{revision}:
    get:
      summary: One revision of the grid model, with its changes and its grid file
      x-role: viewer
      parameters:
        - {name: revision, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ModelContent"}}}
        default: *error

  /actions:
    get:
      summary: Every committed operator action
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Action"}}
                  next_cursor: *cursor
        default: *error

  /commands/{command_id}:
    get:
      summary: What the breakers have done for a manual shed, restoration or functional test
      x-role: viewer
      parameters:
        - {name: command_id, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: &command {$ref: "#/components/schemas/Command"}
        default: *error

  /functional-tests:
    post:
      summary: Exercise the whole path of a contingency, and open no breaker
      description: >
        The test event starts shortly afterwards. Until then `/events/{event_id}` is 404. The test has
        failed if `detection` has an input fault. A detector that would miss the loss sends no event.
      x-role: operator
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [contingency]
              properties:
                contingency: {type: integer}
                comment: *comment
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  event_id: {type: string}
                  detection: {$ref: "#/components/schemas/Detection"}
                  command: *command
        default: *error

  /manual-sheds:
    post:
      summary: Open available feeders in priority order, with the closest fit at or above load_mw
      x-role: operator
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [load_mw]
              properties:
                load_mw: {type: number, exclusiveMinimum: 0}
                zone: &zone {type: [integer, "null"], description: Absent or null for the whole grid.}
                feeders: {type: array, items: {type: integer}, minItems: 1, description: "From the preview: these feeders are ordered, or the answer is 409. A leader of release 0.2 selects its own."}
                is_relief: {type: boolean, description: "With feeders from /relief-proposal: no priority applies, and no other feeder replaces one that fails."}
                comment: *comment
      responses:
        "200":
          description: The shed has completed.
          content: &manual_shed
            application/json:
              schema:
                type: object
                properties:
                  feeders: &ids {type: array, items: {type: integer}}
                  load_mw: {type: number, description: "The measured load of `feeders`, which are those that have opened."}
                  command: *command
        "202": {description: The shed is still in progress after 9 s., content: *manual_shed}
        "502": {description: "The shed is partial, failed or unconfirmed. The body also has `error`.", content: *manual_shed}
        default: *error

  /manual-sheds/preview:
    post:
      summary: The feeders that a manual shed would open; 409 if it would be refused
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [load_mw]
              properties:
                load_mw: {type: number, exclusiveMinimum: 0}
                zone: *zone
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  feeders: *ids
                  feeder_loads_mw: {type: array, items: {type: number}, description: Parallel to `feeders`.}
                  load_mw: {type: number}
        default: *error

  /restorations:
    post:
      summary: Reclose the feeders that the scheme has opened
      description: >-
        Only the reply's feeders close, in steps, each at the activation of a table. A new event, under-frequency trip or manual shed ends the
        restoration. 409 within 1 to 3 s of an event, if an event or a shed has become known since the request, or if another restoration is
        still to close all of its feeders. With `feeders`, `confirmed_openings` or `forced_feeders` it covers only those feeders, takes no `zone`, and
        is 409 unless each of them can be ordered.
      x-role: operator
      parameters: *write
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                zone: *zone
                expected_shed_revision: {type: integer, description: "`shed_revision` of `/zones`, as the operator saw it. The answer is 409 if it has changed."}
                feeders: {<<: *ids, minItems: 1, description: "From `/restorations/preview` or `/shed-feeders`. It confirms and forces none of them."}
                confirmed_openings:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: {$ref: "#/components/schemas/UnprovenOpening"}
                  description: From `/zones`. The operator has checked that no crew works on these feeders.
                forced_feeders: {<<: *ids, minItems: 1, maxItems: 1000, description: They close even if their pickup exceeds a step.}
                comment: *comment
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {feeders: *ids, command: *command}}}}
        default: *error

  /restorations/preview:
    post:
      summary: The reserve, and the feeders that a restoration would close
      description: >-
        To restore by MW, send the reply's `feeders` and `shed_revision` to `/restorations`. It selects only feeders with no `obstacle`.
        409 if one of `feeders` has an obstacle or is not shed, or if none fits in `load_mw`.
      x-role: operator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                load_mw: {type: number, exclusiveMinimum: 0, description: The most load to select.}
                zone: *zone
                feeders: {<<: *ids, minItems: 1, description: Instead of load_mw and zone.}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  <<: &reserve
                    shed_revision: {type: integer}
                    shed_mw: {type: number}
                    reserve_mw: {type: [number, "null"], description: "What the governed units can still supply. Null until a snapshot follows the latest event and shed."}
                    step_mw: {type: [number, "null"], description: The load that can close at once. More closes in steps.}
                  feeders: *ids
                  feeder_loads_mw: {type: array, items: {type: number}, description: Parallel to `feeders`.}
                  load_mw: {type: number}
                  hold: {type: [string, "null"], description: "The reserve or the branch for which the restoration would wait."}
        default: *error

  /shed-feeders:
    get:
      summary: The reserve, and the shed feeders in the order of their restoration
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  <<: *reserve
                  feeders:
                    type: array
                    items:
                      type: object
                      properties:
                        feeder: {type: integer}
                        load_mw: {type: number, description: Before its opening.}
                        cause: {type: string}
                        opened_at_us: {type: integer}
                        obstacle: {enum: [none, inhibited, ordered, needs_confirmation, needs_force]}
        default: *error

  /cancellations:
    post:
      summary: Stop a restoration or a manual shed
      description: The answer waits up to 9 s until every order has expired. 409 for a functional test, or a command that has ended otherwise.
      x-role: operator
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [command_id]
              properties:
                command_id: {type: integer}
                comment: *comment
      responses:
        "200":
          description: The command has ended.
          content: &cancellation {application/json: {schema: {type: object, properties: {command: *command}}}}
        "202":
          description: The cancellation is committed, and the command is still in progress.
          content: *cancellation
        default: *error

  /alarm-acknowledgements:
    post:
      summary: Acknowledge the current occurrence of an alarm, on every controller
      x-role: operator
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: {type: string}
                raised_at_us: {type: integer, description: "As read from this controller. The answer is 409 if the alarm has named a new element since."}
                comment: *comment
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {key: {type: string}}}}}
        default: *error

  /breaker-failures:
    get:
      summary: The breakers that have failed to open, and are the last resort until they are cleared
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [items, unit_items]
                properties:
                  unit_items:
                    type: array
                    description: No table arms these units.
                    items: {type: object, properties: {unit: {type: integer}, name: {type: string}, failed_at_us: {type: integer}}}
                  items:
                    type: array
                    items:
                      type: object
                      required: [feeder, name, failed_at_us]
                      properties:
                        feeder: {type: integer}
                        name: {type: string}
                        failed_at_us: {type: integer}
        default: *error

  /breaker-clearances:
    post:
      summary: Return repaired breakers to ordinary use
      description: The answer is 409, and nothing is cleared, if one of the feeders or units has no breaker failure. At least one is required.
      x-role: operator
      parameters: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                feeders: {type: array, items: {type: integer}}
                units: {type: array, items: {type: integer}}
                comment: *comment
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {feeders: {type: array, items: {type: integer}}, units: {type: array, items: {type: integer}}}}}}
        default: *error

  /recovery-overrides:
    post:
      summary: End this controller's recovery without the usual number of peers
      description: It can lose commits if the controller's disk is old. See docs/operations.md.
      x-role: engineer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [controller, comment]
              properties:
                controller: {type: integer, description: Must be the controller that receives the request.}
                comment: *comment
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, properties: {controller: {type: integer}}}}}
        default: *error

  /monitor-only:
    get:
      summary: The switch that blocks every output, and the substations that have not confirmed it
      x-role: viewer
      responses: &monitor_only_responses
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MonitorOnly"}}}
        default: *error
    put:
      summary: Block or release every output
      description: It answers at the commit. The substations confirm within a few seconds. Blocking cancels the manual sheds and restorations in progress.
      x-role: engineer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [is_monitor_only]
              properties:
                is_monitor_only: {type: boolean}
                comment: *comment
      responses: *monitor_only_responses

  /upgrade:
    get:
      summary: The format level, and what an upgrade of the software waits for
      x-role: viewer
      responses: &upgrade_responses
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: *error

  /upgrade/hold:
    post:
      summary: Keep the format level, and so the option of a rollback, until /upgrade/finish
      description: Refused while a controller runs the previous release, and once the upgrade has finished.
      x-role: engineer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                comment: *comment
      responses: *upgrade_responses

  /upgrade/finish:
    post:
      summary: Raise the format level now, which ends rollback
      description: Refused while a node that is heard runs the previous release, an episode is open or a command is in progress.
      x-role: engineer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                ignore_silent_nodes: {type: boolean, default: false, description: Otherwise a silent node causes a refusal.}
                comment: *comment
      responses: *upgrade_responses

  /incidents:
    get:
      summary: The incidents, each a run of episodes and trips with no gap of 30 s
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/IncidentTotals"}}
                  next_cursor: *cursor
        default: *error

  /incidents/{incident_id}:
    get:
      summary: The report of one incident, which depends only on the committed history
      x-role: viewer
      parameters:
        - {name: operations, in: query, schema: {enum: [all]}, description: "Without it, `operations` has only the failures and the units."}
        - &incident_id {name: incident_id, in: path, required: true, schema: {type: string}, example: 17-3, description: "The ID of any of its events, or any of its times in microseconds."}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: *error

  /incidents/{incident_id}/comtrade:
    get:
      summary: The incident's trace as the two files of an IEEE C37.111-1999 record; 404 if no trace is stored
      x-role: viewer
      parameters: [*incident_id]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  file_stem: {type: string}
                  cfg: {type: string}
                  dat: {type: string}
        default: *error

  /episodes:
    get:
      summary: The episodes of real events
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Episode"}}
                  next_cursor: *cursor
        default: *error

  /events:
    get:
      summary: Real and test events
      x-role: viewer
      parameters: *page
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/EventTotals"}}
                  next_cursor: *cursor
        default: *error

  /events/{event_id}:
    get:
      summary: The report of one event
      x-role: viewer
      parameters: &event_id
        - {name: event_id, in: path, required: true, schema: {type: string}, example: 17-3}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}
        default: *error

  /events/{event_id}/sequence.csv:
    get:
      summary: The sequence of events of the event's whole episode
      description: An episode with a unit among its targets has two more columns, unit and output_mw.
      x-role: viewer
      parameters: *event_id
      responses:
        "200": {description: OK, content: {text/csv: {}}}
        default: *error

  /underfrequency-sheds:
    get:
      summary: Each run of trips by the under-frequency stages, or by the frequency loop, with no gap of over 10 s
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      properties: {cause: {enum: [underfrequency, frequency_loop]}, started_at_us: {type: integer}, ended_at_us: {type: integer}, feeders: {type: array, items: {type: integer}}, load_mw: {type: number}}
                  next_cursor: *cursor
        default: *error

  /openings:
    get:
      summary: The stored openings for which the substation knows of no command
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - {name: feeder, in: query, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/UncommandedOpening"}}
                  next_cursor: *cursor
        default: *error

  /unit-openings:
    get:
      summary: The same for the breakers of registered units
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - {name: unit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/UnitOpening"}}
                  next_cursor: *cursor
        default: *error

  /loop-actions:
    get:
      summary: The controllers' replacements of failed targets, and their relief of overloads
      description: Their feeders' trips name no event. Until an upgrade from release 0.2 has finished, they are stored as an event's make-up instead.
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      properties:
                        action_id: {type: integer}
                        cause: {enum: [makeup, relief]}
                        issued_at_us: {type: integer}
                        version: {type: integer, description: The version whose entry bounds it.}
                        replaced_event_id: {type: [string, "null"], description: The latest event of the episode whose shed it completes. Null for relief.}
                        failed_feeders: {type: array, items: {type: integer}, description: Empty if the entry's load had fallen.}
                        failed_units: {type: array, items: {type: integer}}
                        unit_targets:
                          type: array
                          items: {type: object, properties: {unit: {type: integer}, unit_name: {type: string}, planned_mw: {type: number}, status: {enum: [tripped, breaker_failed, blocked, unconfirmed]}}}
                        overloads: &overloads
                          type: array
                          items: {type: object, properties: {branch: {type: integer}, name: {type: string}, loading_percent: {type: number}}}
                        planned_mw: {type: number}
                        tripped_mw: {type: number}
                        targets:
                          type: array
                          items: {type: object, properties: {feeder: {type: integer}, feeder_name: {type: string}, status: {enum: [tripped, breaker_failed, blocked, unconfirmed]}}}
                  next_cursor: *cursor
        default: *error

  /relief-proposal:
    get:
      summary: The overloads that the scheme may not relieve by itself, and feeders that would
      description: To shed them, send load_mw and feeders to /manual-sheds with is_relief. With no such overload, the lists are empty.
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  planned_at_us: {type: [integer, "null"]}
                  overloads: *overloads
                  feeders: *ids
                  feeder_names: {type: array, items: {type: string}}
                  load_mw: {type: number}
                  is_sufficient: {type: boolean, description: Whether the feeders end every overload.}
        default: *error

  /trips:
    get:
      summary: The feeders' stored trips of every cause, without those of functional tests
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - {name: feeder, in: query, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/NamedTrip"}}
                  next_cursor: *cursor
        default: *error

  /unit-trips:
    get:
      summary: The units' stored trips, without those of functional tests
      x-role: viewer
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - {name: unit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/NamedUnitTrip"}}
                  next_cursor: *cursor
        default: *error

  /units:
    get:
      summary: The units that are registered for trips, and their states
      x-role: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  max_generation_trip_mw: {type: [number, "null"]}
                  items: {type: array, items: {$ref: "#/components/schemas/Unit"}}
        default: *error

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    session:
      type: apiKey
      in: cookie
      name: __Host-ras_session
      description: Every method but GET also needs the session's csrf_token in the header X-CSRF-Token.

  parameters:
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
    cursor: {name: cursor, in: query, schema: {type: string}, description: The previous page's next_cursor. Lists are newest first.}
    version: {name: version, in: query, schema: {type: string, default: active}, description: "A number, or `active`."}
    Idempotency-Key:
      name: Idempotency-Key
      in: header
      schema: {type: string, maxLength: 100}
      description: A repeat with the same user, key and body, at any controller, returns the first result, also if that was 409.

  responses:
    Error:
      description: |
        400 invalid value; 401 not authenticated; 403 role or CSRF token; 404 unknown; 409 revision
        conflict, or refused in the present state; 413 body too large; 415 body not JSON; 429 too
        many failed logins; 503 this controller has not caught up, has no leader, has too many
        reads waiting, or accepts only the user admin because it has not heard a majority for 30 s.
        After a 503 a write may still commit: repeat it with the same Idempotency-Key.
      content:
        application/json:
          schema: {type: object, properties: {error: {type: string}}}

  schemas:
    Session:
      type: object
      properties:
        user: {type: string}
        role: {enum: [viewer, operator, engineer]}
        csrf_token: {type: string, description: Empty with a bearer token.}
        failover_ticket: {type: string, description: "For 5 minutes, opens this session at another host name. Empty with a bearer token."}

    Version:
      type: object
      properties:
        version: {type: integer}
        digest: {type: string}
        snapshot_time_us: {type: integer, description: A table's age runs from here; its life is 10 s.}
        activation_time_us: {type: integer}
        settings_revision: {type: integer}

    NodeCounts:
      type: object
      properties:
        ems_only: {type: integer, description: Substations that have no node.}
        retired: {type: integer}
        silent: {type: integer}
        degraded: {type: integer, description: Acting on the local default.}
        lagging: {type: integer, description: More than one version behind the active one.}
        current: {type: integer}

    Status:
      type: object
      properties:
        controller: {type: integer}
        software_version: {type: string}
        time_us: {type: integer}
        role: {enum: [recovering, follower, candidate, leader]}
        term: {type: integer}
        leader: {type: [integer, "null"]}
        commit_index: {type: integer}
        is_caught_up: {type: boolean, description: "A majority has confirmed that this status has every commit. In the stream: this controller has a leader."}
        is_armed: {type: boolean, description: "Caught up, with an active table within its life."}
        is_episode_open: {type: boolean}
        controllers:
          type: array
          items:
            type: object
            properties:
              controller: {type: integer}
              url: {type: string}
              is_reachable: {type: boolean}
        active_table: {oneOf: [$ref: "#/components/schemas/Version", type: "null"]}
        settings_revision: {type: [integer, "null"]}
        model_revision: {type: integer}
        format_level: {type: [integer, "null"], description: See /upgrade.}
        pending_step: {enum: [none, reload], description: Whether this controller lacks the key or address of a node of the model.}
        substations: {$ref: "#/components/schemas/NodeCounts"}
        detectors: {$ref: "#/components/schemas/NodeCounts"}
        alarm_count: {type: integer}
        critical_alarm_count: {type: integer}
        unacknowledged_alarm_count: {type: integer, description: Without the notices.}
        frequency_hz: {type: [number, "null"], description: Of the main island; null without a current measurement.}
        nominal_hz: {type: number}
        shed_feeder_count: {type: integer}
        is_monitor_only: {type: [boolean, "null"], description: "See /monitor-only. Null until the controller has caught up."}
        monitor_only_unconfirmed_count: {type: [integer, "null"], description: The substations that have not confirmed it.}
        tripped_unit_count: {type: integer, description: Tripped by the scheme and still open.}
        telemetry_received_per_s: {type: number}
        table_computation_ms: {type: number}
        key_epochs: &key_epochs {type: array, items: {type: integer}, description: "The accepted epochs, starting with the sending one."}
        drop_counts: {type: object, additionalProperties: {type: integer}, description: By cause.}

    Grid:
      type: object
      properties:
        zones: {type: array, items: {type: object, properties: {name: {type: string}}}}
        generators: {type: array, items: {type: object, properties: {name: {type: string}}}, description: A unit's ID is its index here.}
        substations:
          type: array
          items: {type: object, properties: {name: {type: string}, zone: {type: integer}, is_retired: {type: boolean}, is_ems_only: {type: boolean}}}
        feeders:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              asset_key: {type: string, description: Permanent. A feeder that has moved shares it with its retired IDs.}
              substation: {type: integer}
              zone: {type: integer}
              load_mw: {type: number, description: Nominal; negative when exporting.}
              is_retired: {type: boolean}
        contingencies:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              kind: {enum: [line, interconnector, generator]}
              detector_site: {type: integer}
              remote_detector_site: {type: [integer, "null"], description: At the other end of a line.}
              is_retired: {type: boolean}
        detector_sites: {type: array, items: {type: integer}, description: The substation of each site.}

    NodeHealth:
      type: object
      properties:
        state: {enum: [ems_only, retired, silent, degraded, lagging, current]}
        newest_version: {type: integer}
        heard_at_us: {type: array, items: {type: integer}, description: On planes A and B; 0 for never.}
        alarms: {type: array, items: {type: string}}
        key_epochs: *key_epochs
        frequency_scan_ms: {type: [integer, "null"], description: "The measured scan of a substation's frequency meter."}
        undetectable_contingencies: {type: array, items: {type: integer}, description: Those for which a detector has too few ready relays.}

    Health:
      type: object
      properties:
        time_us: {type: integer}
        active_version: {type: integer, description: 0 if none is active.}
        rollout:
          type: array
          description: The nodes that are heard, by their newest version; newest first.
          items:
            type: object
            properties:
              version: {type: integer}
              substation_count: {type: integer}
              detector_count: {type: integer}
        substations: {type: array, items: {$ref: "#/components/schemas/NodeHealth"}}
        detectors:
          type: array
          description: Detector 2n is side A of site n, and detector 2n + 1 is its side B.
          items: {$ref: "#/components/schemas/NodeHealth"}
        detection:
          type: array
          description: By contingency.
          items: {$ref: "#/components/schemas/Detection"}
        ems:
          type: object
          description: This controller's client of the EMS. It has no servers if none is configured.
          properties:
            servers:
              type: array
              items:
                type: object
                properties:
                  address: {type: string}
                  state: {enum: [disconnected, standby, active]}
                  fault: {type: string, description: Empty if there is none.}
            point_count: {type: integer, description: The rows of the point map that have addresses.}
            received_count: {type: integer}
            good_count: {type: integer}

    Detection:
      type: object
      description: Whether the loss of a contingency's element would be detected.
      properties:
        state:
          enum: [normal, degraded, partial, lost]
          description: >
            `degraded`: yes, despite a failure. `partial`: at one end of the line only. `lost`: no,
            or none of its detectors is heard.
        input_faults: {type: array, items: {type: string}}
        sites:
          type: array
          items:
            type: object
            properties:
              site: {type: integer}
              ready_relay_count: {type: integer}
              max_scan_interval_ms: {type: [integer, "null"], description: "The slowest relay scans its MW value at least this often. Null while a value changes too rarely to tell."}
              tolerance: {type: string, description: What those relays tolerate.}

    Attribution:
      type: object
      properties: &attribution
        user: {type: string}
        time_us: {type: integer}
        comment: {type: string}

    MonitorOnly:
      type: object
      properties:
        is_monitor_only: {type: boolean}
        changed_at_us: {type: integer, description: 0 for the position of `rasctl init`.}
        changed_by:
          type: [object, "null"]
          description: Null for a provisioned position.
          properties: {user: {type: string}, time_us: {type: integer}, comment: {type: string}}
        unconfirmed_substations:
          type: array
          items:
            type: object
            properties:
              substation: {type: integer}
              name: {type: string}
              is_silent: {type: boolean}
              is_monitor_only: {type: [boolean, "null"], description: As it last stated; null if it has not been heard.}
    Upgrade:
      type: object
      properties:
        state:
          enum: [waiting_for_nodes, waiting_for_operations, finishing, held, finished]
          description: A rollback is possible in every state but `finished`.
        format_level: {type: integer, description: The committed one.}
        supported_format_level: {type: integer, description: The highest that this controller's release reads.}
        hold: {oneOf: [$ref: "#/components/schemas/Attribution", type: "null"]}
        outdated_nodes: {type: array, items: {type: string}, description: "Last heard with the previous release. Such as `substation:17`."}
        silent_nodes: {type: array, items: {type: string}}
        finishes_at_us: {type: [integer, "null"], description: Set in the state `finishing`.}

    Alarm:
      type: object
      properties:
        key: {type: string}
        name: {type: string}
        subject: {type: string, description: "Such as `substation:17`; empty for the whole scheme."}
        severity: {enum: [critical, major, minor, notice]}
        detail: {type: string}
        elements:
          type: array
          description: The first 200 elements that the alarm is about.
          items: {type: object, properties: {kind: {type: string}, id: {type: integer}, name: {type: string}}}
        element_count: {type: integer}
        runbook: {type: string, description: "What the alarm means and what to do, in Markdown."}
        is_active: {type: boolean}
        is_intermittent: {type: boolean, description: "It has cleared and returned, so it clears only 10 s after its condition."}
        raised_at_us: {type: integer, description: When it was raised or last named a new element.}
        acknowledgement: {oneOf: [$ref: "#/components/schemas/Attribution", type: "null"]}

    ImportLimit:
      type: object
      properties: &import_limit
        is_secure: {type: boolean, description: False if no secure import is known; the limit is then 0.}
        constraint:
          enum: [pending, capacity, generation, base_case, contingency, protection]
          description: What forbids a higher import; see docs/arming.md.
        contingency: {type: [integer, "null"]}
        branch: {type: [integer, "null"]}
        description: {type: string}
        snapshot_time_us: {type: [integer, "null"], description: Of the state on which the limit was verified.}

    Zones:
      type: object
      properties:
        table: {$ref: "#/components/schemas/Version"}
        import_mw: {type: number}
        safe_import_limit_mw: {type: number, description: The highest import at which the base case and every single are secure.}
        import_limit:
          type: object
          properties:
            <<: *import_limit
            age_s: {type: [number, "null"]}
        protection_counts:
          type: object
          description: How many contingencies have each protection state.
          properties: {protected: {type: integer}, on_default: {type: integer}, unprotected: {type: integer}, out_of_service: {type: integer}}
        shed_revision: {type: integer, description: "Increases with each armed event, under-frequency trip, make-up and manual shed."}
        zones:
          type: array
          items:
            type: object
            properties:
              zone: {type: integer}
              priority: {type: integer, description: From the latest settings.}
              load_mw: {type: number}
              sheddable_mw: {type: number}
              armed_mw: {type: number, description: The feeders in the entry of some armed contingency.}
              shed_feeders: {<<: *ids, description: Opened by the scheme and still open.}
              unconfirmed_feeders: {<<: *ids, description: Targets at silent substations that may or may not have opened.}
              unproven_openings: {type: array, items: {$ref: "#/components/schemas/UnprovenOpening"}, description: The shed feeders that close only on a confirmation.}
              substations: {$ref: "#/components/schemas/NodeCounts"}

    SingleEntry:
      type: object
      description: "The entry of one contingency. In the matrix and in previews, armed_mw, unit_mw and feeder_count are 0 if the loss would shed nothing. A past version counts an open element as in service."
      properties: &single_entry
        state: {enum: [armed, disarmed, test, out_of_service, unprotected], description: "In the matrix, unprotected replaces armed if the loss would not be detected."}
        required_mw: {type: number}
        armed_mw: {type: number}
        shortfall_mw: {type: number, description: The deficit plus the largest overload that remain.}
        blocked_relief_mw: {type: number, description: The relief that allows_large_relief would arm for an insecure entry; otherwise 0.}
        insecurity: &insecurity {enum: [none, shortfall, margin, split, frequency, voltage, subset], description: Why the entry is not secure; see the shortfall alarm.}
        unit_mw: {type: number, description: The output of its units. armed_mw is customer load only.}
        units: *ids
        feeder_count: {type: integer}

    VerifiedBy:
      enum: [ac, dc, none]
      description: The model that vouches for the entry. ac includes dc; none is for a set that is not verified.

    AcResult:
      type: object
      description: The branch and the bus are those nearest to their limits. They are absent if there is no solution.
      required: [verdict]
      properties:
        verdict: {enum: [unchecked, secure, overload, low_voltage, no_solution, deficit]}
        branch: {type: integer}
        loading_percent: {type: number, description: Of the rating in MVA.}
        bus: {type: integer}
        voltage_pu: {type: number}
        shortfall_mw: {type: number, description: "The MVA above that branch's limit, or the shed that a deficit lacks."}
        is_corrected: {type: boolean, description: "In the matrix: the AC check has shaped the entry."}
        is_stale: {type: boolean, description: "In the matrix: the result is of another entry or state."}

    Advice:
      type: object
      properties: &advice
        overloads:
          type: array
          description: What the shed leaves, the worst first. overload_mw is negative if only the margin is violated.
          items: {type: object, properties: {branch: {type: integer}, flow_mw: {type: number}, overload_mw: {type: number}}}
        generator_changes:
          type: array
          description: The change of output that would cure the overloads; empty if none was found.
          items: {type: object, properties: {generator: {type: integer}, change_mw: {type: number}}}
        advice: {type: string, description: Both in one sentence; empty with no overload.}

    Matrix:
      type: object
      properties:
        table: {$ref: "#/components/schemas/Version"}
        contingencies:
          type: array
          items:
            type: object
            properties:
              <<: [*single_entry, *advice]
              verified_by: {$ref: "#/components/schemas/VerifiedBy"}
              ac: {$ref: "#/components/schemas/AcResult"}
              contingency: {type: integer}
              entry_mw: {type: number, description: "The entry's load, as if the contingency were armed."}
              protection: &protection {enum: [protected, on_default, unprotected, out_of_service], description: With the present health of the field.}
              protection_reason: {type: string}
              flow_mw: {type: number}
              zone_mw: {type: array, items: {type: number}, description: By zone.}
              underfrequency_mw: {type: number, description: The armed load that an under-frequency stage would otherwise shed.}
              underfrequency_percent: {type: number, description: Of the load of all stages.}
        groups:
          type: array
          description: The named groups; empty on version 0.
          items:
            type: object
            properties:
              <<: *advice
              name: {type: string}
              contingencies: {<<: *ids, description: The members that are in service.}
              assurance: {enum: [verified, alarmed]}
              protection: *protection
              protection_reason: {type: string}
              verified_by: {$ref: "#/components/schemas/VerifiedBy"}
              ac: {$ref: "#/components/schemas/AcResult"}
              flow_mw: {type: number}
              required_mw: {type: number}
              armed_mw: {type: number}
              shortfall_mw: {type: number}
              blocked_relief_mw: {type: number}
              insecurity: *insecurity
              unit_mw: {type: number}
              units: *ids
              feeder_count: {type: integer}
              zone_mw: {type: array, items: {type: number}}
              underfrequency_mw: {type: number}
              underfrequency_percent: {type: number}
        underfrequency_stages:
          type: array
          description: At the table's loads.
          items: {type: object, properties: {frequency_hz: {type: number}, load_mw: {type: number}, reserved_mw: {type: number}}}
        max_verified_size: {type: integer, description: Every set of up to this many contingencies is secure or alarmed.}
        verified_case_count: {type: integer}
        alarmed_case_count: {type: integer, description: How many minimal sets the table lists as insecure.}

    Entry:
      type: object
      properties:
        <<: *advice
        version: {type: integer}
        contingencies: *ids
        feeders: *ids
        load_mw: {type: number}
        undetectable_contingencies: {<<: *ids, description: Members whose loss would not be detected now. They shed nothing.}
        out_of_service_contingencies: {<<: *ids, description: Members that are open already. They shed nothing. Empty for a replaced version.}
        unreachable_feeders: {<<: *ids, description: "Feeders of the entry that the events would not reach now, or whose breakers have failed. They stay closed in is_secure, max_loading_percent and the frequencies."}
        is_alarmed: {type: boolean, description: "True when assurance is alarmed."}
        assurance:
          type: string
          enum: [verified, alarmed, unverified]
          description: What the table states about the set. It does not vouch for an unverified one.
        verified_by: {$ref: "#/components/schemas/VerifiedBy"}
        ac: {$ref: "#/components/schemas/AcResult"}
        is_secure: {type: boolean, description: "From the power flows and the frequency model of this set, of any size."}
        max_loading_percent: {type: number}
        min_frequency_hz: {type: number}
        max_frequency_hz: {type: number}
        withheld_mw: {type: number, description: The branch relief that the storm budget keeps out of the entry.}
        units: {type: array, items: {type: object, properties: {unit: {type: integer}, name: {type: string}, output_mw: {type: number}}}}
        unit_mw: {type: number}
        unreachable_units: {<<: *ids, description: "As unreachable_feeders, and those at a degraded substation."}
        has_withheld_units: {type: boolean, description: The storm budget or max_generation_trip_mw keeps a unit out of the entry.}
        zones:
          type: array
          items:
            type: object
            properties:
              zone: {type: integer}
              load_mw: {type: number}
              feeders:
                type: array
                items:
                  type: object
                  properties:
                    feeder: {type: integer}
                    load_mw: {type: number}
                    constraint: {type: string, description: What called for the feeder.}

    Settings:
      type: object
      description: docs/arming.md gives the effect and the range of each member.
      properties:
        zone_priorities: {<<: *ids, description: By zone; a lower number is shed earlier.}
        gains: {type: array, items: {type: number}, description: By contingency.}
        gain_scale: {type: number}
        modes: {type: array, items: {enum: [armed, disarmed, test]}, description: By contingency.}
        protected_feeders: *ids
        inhibited_feeders: *ids
        unclassified_feeders: {<<: *ids, description: The protected_feeders that no operator has classified yet. Absent while it is empty.}
        inhibited_units: {<<: *ids, description: Absent while it is empty. A change can add only a registered unit.}
        branch_margin_percent: {type: number}
        balance_margin_percent: {type: number}
        priority_weight_percent: {type: number}
        light_load_percent: {type: number}
        peak_load_percent: {type: number}
        min_relief_percent: {type: number}
        overfrequency_reclose_s: {type: number}
        underfrequency_reserve_percent: {type: number}
        allows_relief_beyond_entry: {type: boolean}
        contingency_caps_mw: {type: array, items: {type: [number, "null"]}, description: By contingency; null for no cap.}
        zone_caps_mw: {type: array, items: {type: [number, "null"]}, description: By zone; null for no cap.}
        allows_large_relief: {type: array, items: {type: boolean}, description: By contingency.}

    SettingsPatch:
      type: object
      description: >
        Any members of Settings. zone_priorities, gains, modes, allows_large_relief and the caps also take
        an object of single elements. protected_feeders and inhibited_feeders also take an object of booleans
        by asset key. An array of them leaves retired assets as they are, and may add no retired ID.
      examples: [{gains: {"17": 1.2}, inhibited_feeders: [4, 9], protected_feeders: {H-17: true}}]

    Change:
      type: object
      properties:
        field: {type: string}
        index: {type: [integer, "null"], description: "The zone, contingency, feeder or unit; null for a scalar."}
        before: {description: "For a list of feeders or units, whether the element is in it."}
        after: {}

    Revision:
      type: object
      properties:
        state:
          enum: [pending, partial, in_force, superseded]
          description: Pending until a new event would use a table of this revision, then partial until every substation has it and no detector can name an older table.
        pending_substation_count: {type: integer, description: "Of the latest revision: those not known to hold its table and its local default."}
        <<: *attribution
        revision: {type: integer, description: 0 is the provisioned settings.}
        changes:
          type: [array, "null"]
          description: Null if the previous revision is not stored.
          items: {$ref: "#/components/schemas/Change"}
        settings: {$ref: "#/components/schemas/Settings"}

    Preview:
      type: object
      properties: &preview
        revision: {type: integer, description: The revision compared with; pass it as expected_revision.}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        removed_protections:
          type: array
          description: The contingencies that would no longer be armed, or no longer be secure.
          items: {type: object, properties: {contingency: {type: integer}, reason: {type: string}}}
        safe_import_limit_mw: &before_after
          type: object
          properties: {before: {type: number}, after: {type: number}}
        import_limit:
          type: object
          properties: {before: {$ref: "#/components/schemas/ImportLimit"}, after: {$ref: "#/components/schemas/ImportLimit"}}
        zones:
          type: array
          items: {type: object, properties: {zone: {type: integer}, armed_mw: *before_after}}
        contingencies:
          type: array
          description: Those whose feeders, units, state or shortfall would change.
          items:
            type: object
            properties:
              contingency: {type: integer}
              before: {$ref: "#/components/schemas/SingleEntry"}
              after: {$ref: "#/components/schemas/SingleEntry"}
              added_feeder_count: {type: integer}
              removed_feeder_count: {type: integer}

    ModelProposal:
      type: object
      description: Exactly one of grid and target_revision is required.
      properties:
        grid: {type: object, description: "A whole grid file, in any order. Its elements keep their IDs, and those that it lacks are retired."}
        renames:
          type: array
          description: The elements that have a new name in grid. For an asset, id is a feeder and name its new key.
          items: {type: object, properties: {kind: {enum: [zone, substation, feeder, asset]}, id: {type: integer}, name: {type: string}}}
        target_revision: {type: integer, description: Return to this revision's model. The settings stay.}
        settings: {$ref: "#/components/schemas/SettingsPatch", description: "Committed with the model, in the IDs that the preview shows. It can add an exemption, but lifts none."}

    ModelRevision:
      type: object
      properties: &model_revision
        <<: *attribution
        revision: {type: integer, description: 0 is the provisioned model.}
        settings_revision: {type: integer, description: The revision of the settings that was committed with it.}
        summary: {type: string}

    ModelChange:
      type: object
      properties:
        action: {enum: [added, changed, retired, reinstated]}
        kind: {enum: [zone, substation, bus, branch, generator, feeder, detector_site, contingency, grid]}
        id: {type: [integer, "null"]}
        name: {type: string}
        fields: {type: array, items: {type: object, properties: {field: {type: string}, before: {}, after: {}}}}

    ModelCommit:
      type: object
      properties: &model_commit
        <<: *model_revision
        changes: &model_changes
          type: [array, "null"]
          description: Null if the previous revision is not stored.
          items: {$ref: "#/components/schemas/ModelChange"}

    ModelContent:
      type: object
      properties:
        <<: *model_commit
        grid: {type: object, description: The grid file.}

    ModelStatus:
      type: object
      properties:
        <<: *model_revision
        is_in_force: {type: boolean, description: A new event at any detector would use a table of this revision.}
        pending_nodes: &node_steps
          type: array
          description: Detectors and substations. A controller's own step is in its status.
          items:
            type: object
            properties:
              node: {type: string}
              name: {type: string}
              step: {enum: [reload, start, restart, stop, wait]}

    ModelPreview:
      type: object
      properties:
        <<: *preview
        changes: *model_changes
        settings_changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        affected_nodes: {<<: *node_steps, description: Those whose own equipment would change.}

    Action:
      type: object
      properties:
        <<: *attribution
        description: {type: string}
        feeder_count: {type: integer, description: The feeders that have operated.}
        command: {anyOf: [*command, {type: "null"}]}

    UnprovenOpening:
      type: object
      properties:
        feeder: {type: integer}
        opening_id: {type: [integer, "null"], description: "Changes if the breaker may have operated. Null while its position is invalid, or its substation runs the previous release."}

    Command:
      type: object
      properties:
        command_id: {type: integer}
        kind: {enum: [functional_test, manual_shed, restoration]}
        state: {enum: [in_progress, waiting, completed, partial, failed, unconfirmed, cancelled]}
        expires_at_us: {type: [integer, "null"], description: "Of a restoration that is in progress or waiting: when it stops, unless it closes another feeder first."}
        cancelled_at_us: {type: [integer, "null"]}
        message: {type: string, description: "Why it has not completed, or what it leaves out."}
        event_id: {type: [string, "null"], description: Of a functional test.}
        requested_mw: {type: [number, "null"], description: Of a manual shed.}
        actual_mw: {type: number, description: The measured load of `operated_feeders`; 0 for a functional test.}
        operated_feeders: {<<: *ids, description: "Opened, closed or, in a test, commanded within the deadline."}
        failed_feeders: {<<: *ids, description: Known not to have operated.}
        unconfirmed_feeders: {<<: *ids, description: "Ordered, with no result yet."}
        unproven_feeders: {<<: *ids, description: Those of `failed_feeders` that need a confirmation.}
        oversized_feeders: {<<: *ids, description: Those of `failed_feeders` that close only if they are forced.}
        operated_units: {<<: *ids, description: "These three are as the lists of feeders, for a functional test."}
        failed_units: *ids
        unconfirmed_units: *ids

    EventRecord:
      type: object
      properties: &event_record
        event_id: {type: string}
        contingency: {type: integer}
        is_test: {type: boolean}
        kind: {enum: [opening, partial_loss, recovery], description: "The element's whole loss, a step of a supply's run-down, or its return."}
        power_mw: {type: [number, "null"], description: Before the change. Null if none was measured.}
        remaining_mw: {type: [number, "null"], description: After a partial loss or a recovery.}
        lost_supply_mw: {type: [number, "null"], description: "What the main island has lost, if the table could not know that. For a supply behind a radial line that has just opened, it is what that event has not counted. It is 0 for a radial line that has gained a parallel path."}
        detected_at_us: {type: integer}
        pinned_version: {type: integer}
        hold_ms: {type: number}
        commanded_by: {type: [string, "null"], description: "The event for which the scheme has tripped this element. Nothing is shed for it again."}

    EventTotals:
      type: object
      description: An event's targets are the feeders and units that it adds to its episode. Every MW without unit in its name is customer load.
      properties: &event_totals
        <<: *event_record
        contingency_name: &past_name {type: string, description: The name at the time.}
        episode_id: {type: string, description: The first event of the episode.}
        is_acknowledged: {type: boolean, description: Committed by a majority.}
        version: {type: [integer, "null"], description: The version used; null until acknowledged.}
        is_version_stated: {type: boolean, description: "A substation has stated that it used this version. Otherwise it is derived from the reports."}
        entry_mw: {type: [number, "null"], description: The entry of the episode's events up to and including this one. Null until it is committed.}
        tripped_mw: {type: number, description: Of this event's targets; 0 for a functional test.}
        withheld_mw: {type: number, description: "Branch relief that the episode did not shed at once, because of the frequency."}
        deferred_mw: {type: number, description: What the episode still needs to shed when the frequency allows.}
        added_entry_mw: {type: [number, "null"], description: What this event adds to the entry.}
        entry_unit_mw: {type: [number, "null"], description: "As entry_mw, for the output of units."}
        tripped_unit_mw: {type: number, description: "As tripped_mw, with the replacements."}
        is_monitor_only: {type: boolean, description: "Monitor-only blocked it, and no substation has sent a command for it."}
        blocked_mw: {type: number, description: The load of the blocked targets.}
        blocked_unit_mw: {type: number, description: The output of the blocked units.}
        target_count: {type: integer}
        status_counts: {type: object, additionalProperties: {type: integer}, description: By target status.}
        latency_ms: {type: [number, "null"], description: From detection to the last confirmed command of the entry.}

    Event:
      type: object
      properties:
        <<: *event_totals
        episode: {oneOf: [$ref: "#/components/schemas/Episode", type: "null"]}
        aliases: {type: array, items: {type: string}, description: "The other IDs that detectors gave this event. Each serves as its event_id in a path, unless another event has it."}
        reports:
          type: array
          description: Every detector's report. Empty for an event that release 0.2 has stored, as are the selections.
          items:
            type: object
            properties:
              <<: *event_record
              power_kw: {type: [integer, "null"]}
              detector: {type: integer}
        selections:
          type: array
          description: What the substations have stated, grouped by the report and the table on which they acted.
          items:
            type: object
            properties:
              version: {type: integer}
              report: {type: object, properties: {<<: *event_record, power_kw: {type: [integer, "null"]}}}
              substations: *ids
              feeders: {type: array, items: {type: object, properties: {feeder: {type: integer}, earlier_position: &position {enum: [closed, open, unknown]}}}}
              units: {type: array, items: {type: object, properties: {unit: {type: integer}, earlier_position: *position}}}
        openings:
          type: array
          description: Everything that opened in the episode, by cause. Trips that name no event count until 30 s after its last event, or until the next episode.
          items: {type: object, properties: {cause: {enum: [table, default, makeup, underfrequency, manual, frequency_loop, relief, cause_unknown]}, feeders: *ids, load_mw: {type: number}}}
        targets:
          type: array
          items:
            type: object
            properties:
              feeder: {type: integer}
              status: &target_status {enum: [tripped, confirmed, unconfirmed, unreachable, breaker_failed, blocked], description: "A blocked target would have opened, but its substation was monitor-only. A functional test has confirmed instead of tripped, and its trip is null."}
              feeder_name: *past_name
              substation_name: *past_name
              zone_name: *past_name
              is_in_entry: {type: boolean, description: "False for make-up, and for a trip from a local default."}
              command_delay_ms: {type: [number, "null"], description: From detection.}
              report_delay_ms: {type: [number, "null"], description: To this controller's first report; null for an old event.}
              trip: {oneOf: [$ref: "#/components/schemas/Trip", type: "null"]}
        unit_targets:
          type: array
          items:
            type: object
            properties:
              unit: {type: integer}
              status: *target_status
              unit_name: *past_name
              substation_name: *past_name
              zone_name: *past_name
              is_in_entry: {type: boolean, description: False for a replacement.}
              command_delay_ms: {type: [number, "null"]}
              report_delay_ms: {type: [number, "null"]}
              trip: {oneOf: [$ref: "#/components/schemas/UnitTrip", type: "null"]}

    OperationSums:
      type: object
      properties: &operation_sums
        feeder_count: {type: integer}
        load_mw: {type: number, description: The feeders' load before their commands.}
        unit_count: {type: integer}
        unit_mw: {type: number}
        energy_mwh: {type: number, description: Not supplied.}

    IncidentTotals:
      type: object
      properties: &incident_totals
        incident_id: {type: string, description: "Its first event's ID; with no event, started_at_us."}
        started_at_us: {type: integer}
        ended_at_us: {type: integer, description: "Of the last loss, or of the last trip that names no event."}
        is_recording: {type: boolean, description: Its trace can still grow.}
        lost_element_count: {type: integer}
        first_lost_names: {type: array, maxItems: 3, items: {type: string}}
        lost_supply_mw: {type: number, description: "Of generators and interconnectors, as the detectors measured it, without the units that the scheme tripped."}
        lost_flow_mw: {type: number, description: The same for lines.}
        opened: {$ref: "#/components/schemas/OperationSums"}
        blocked: {$ref: "#/components/schemas/OperationSums", description: What the entries would have opened in monitor-only mode.}
        blocked_by_frequency: {$ref: "#/components/schemas/OperationSums", description: "The further blocked trips of the stages and the frequency loop, on the frequency with nothing shed."}
        failure_count: {type: integer, description: "The operations that are breaker_failed, unconfirmed or late."}
        latency_ms: {type: [number, "null"], description: The longest time from a detection to a command of its entry.}
        restoration:
          type: object
          properties:
            feeder_counts: {type: object, additionalProperties: {type: integer}, description: By the operations' `outage`.}
            open_mw: {type: number}
            last_closed_at_us: &optional_time {type: [integer, "null"]}
            energy_not_supplied_mwh: {type: number}
            counted_until_us: {type: [integer, "null"], description: Null unless a feeder is still open.}

    FrequencyExtremes:
      type: [object, "null"]
      properties:
        min_hz: {type: number}
        min_at_us: {type: integer}
        max_hz: {type: number}

    Incident:
      type: object
      properties:
        <<: *incident_totals
        losses:
          type: array
          items:
            type: object
            properties:
              <<: *event_record
              contingency_name: *past_name
              contingency_kind: {enum: [line, interconnector, generator]}
              episode_id: {type: string}
              version: {type: integer}
              is_disarmed: {type: boolean}
              table_power_mw: {type: [number, "null"], description: The element's power in predicted_version.}
              added_entry_mw: {type: number}
        predicted_version: {type: [integer, "null"], description: "The table whose state the predictions start from; null if there are none."}
        frequency:
          type: object
          properties:
            nominal_hz: {type: number}
            first_stage_hz: {type: number}
            measured: &extremes {$ref: "#/components/schemas/FrequencyExtremes"}
            predicted: *extremes
            unprotected: *extremes
        flows:
          type: array
          description: The most loaded of the branches whose flow changes. Flows are signed, and `unprotected` is the prediction with no shed.
          items:
            type: object
            properties:
              branch: {type: integer}
              name: *past_name
              rating_mw: {type: number}
              measured_before_mw: &optional_number {type: [number, "null"]}
              measured_peak_mw: *optional_number
              measured_mw: {type: [number, "null"], description: 2 s and one telemetry period after the last loss.}
              predicted_before_mw: *optional_number
              predicted_mw: *optional_number
              unprotected_mw: *optional_number
        causes:
          type: array
          items:
            type: object
            properties: &operation_group
              <<: *operation_sums
              status: {enum: [opened, blocked]}
              cause: &operation_cause {enum: [table, default, makeup, underfrequency, manual, frequency_loop, relief, cause_unknown]}
        zones: {type: array, items: {type: object, properties: {<<: *operation_group, zone_name: *past_name}}}
        substations: {type: array, items: {type: object, properties: {<<: *operation_group, substation: {type: integer}}}}
        times:
          type: object
          description: From a detection to each command of its entry, and from each command to the measured opening.
          properties:
            command: &delays {type: [object, "null"], properties: {count: {type: integer}, min_ms: {type: number}, median_ms: {type: number}, max_ms: {type: number}}}
            opening: *delays
        operations:
          type: array
          description: One for each command or target, oldest first.
          items:
            type: object
            properties:
              kind: {enum: [feeder, unit]}
              id: {type: integer}
              name: *past_name
              substation_name: *past_name
              zone_name: *past_name
              status: {enum: [opened, blocked, breaker_failed, unconfirmed, found_open]}
              cause: *operation_cause
              event_id: {type: [string, "null"]}
              power_mw: {type: number}
              commanded_at_us: *optional_time
              command_delay_ms: {type: [number, "null"], description: From the detection.}
              is_late: {type: boolean}
              opened_at_us: *optional_time
              opening_delay_ms: {type: [number, "null"], description: From the command to the measured opening.}
              outage: {enum: [open, closed, closed_by_estimate, unknown, null]}
              closed_at_us: *optional_time
              energy_mwh: *optional_number
        commands: {type: array, items: {$ref: "#/components/schemas/Action"}, description: Its manual sheds and restorations.}
        switchings:
          type: array
          items:
            type: object
            properties:
              kind: {enum: [branch, generator]}
              id: {type: integer}
              name: *past_name
              is_closed: {type: boolean}
              time_us: {type: integer}
        trace:
          type: object
          properties:
            is_measured: {type: boolean, description: False if it has only predictions and the shed load.}
            started_at_us: {type: integer}
            channels:
              type: array
              items:
                type: object
                properties:
                  key: {type: string, example: "branch:17"}
                  name: {type: string}
                  unit: {enum: [Hz, MW]}
                  step_ms: {type: number}
                  values: {type: array, items: *optional_number}

    Episode:
      type: object
      properties:
        event_ids: {type: array, items: {type: string}, description: In detection order.}
        detected_at_us: {type: integer}
        version: {type: integer}
        entry_feeders: *ids
        entry_mw: {type: number}
        prefix_feeders: {type: array, items: *ids, description: "The entry of the first event, the first two, and so on."}
        prefix_versions: {<<: *ids, description: "The version of each event's entry."}
        event_powers_kw: {type: array, items: {type: [integer, "null"]}, description: "The element's power before each event, an input of the entry rule. Null if it reported none."}
        event_remaining_kw: {type: array, items: {type: [integer, "null"]}, description: "A supply's power after each step of a run-down, or after its return. Null if the element opened."}
        event_witness_kw: {type: array, items: {type: [integer, "null"]}, description: "The power before each event by a second source, or null."}
        event_manual_shed_kw: {type: array, items: {type: integer}, description: "For each event, the manual shed since its table's snapshot."}
        event_lost_supply_kw: {type: array, items: {type: [integer, "null"]}, description: "Each event's lost_supply_mw, in kW."}
        event_commanded_by: {type: array, items: {type: [string, "null"]}, description: "Each event's commanded_by."}
        event_has_roster: {type: array, items: {type: boolean}, description: "Whether each event was shed for on its own side of a split WAN. It then adds nothing to a table's entry."}
        standing_contingencies: {type: array, items: *ids, description: "For each event of release 0.1: the earlier contingencies that counted with it in the local default's entry. Empty for later events."}
        carried_event_count: {type: integer, description: "So many events at the start of event_ids were shed for in an earlier episode, and are still open against this version."}
        own_event_times_us: {type: array, items: {type: integer}, description: "The detection time of each event after the carried ones."}
        carried_mw: {type: number, description: "The part of entry_mw that earlier episodes have opened."}
        tripped_feeders: *ids
        tripped_mw: {type: number}
        mixed_feeders: {<<: *ids, description: Those whose trip from a table has another version than its event.}
        mixed_units: {<<: *ids, description: The same for units.}
        excluded_feeders: {<<: *ids, description: Targets shown not to have opened.}
        makeup_feeders: {type: array, items: {type: integer}, description: Of the replacements for this episode. tripped_feeders and tripped_mw include those that opened.}
        entry_units: {<<: *ids, description: "Without those of the carried events."}
        entry_unit_mw: {type: number}
        tripped_units: *ids
        tripped_unit_mw: {type: number}
        is_monitor_only: {type: boolean, description: It holds for each of the events.}
        blocked_feeders: {type: array, items: {type: integer}, description: Those that monitor-only substations would have opened.}
        blocked_mw: {type: number}
        blocked_units: {type: array, items: {type: integer}}
        blocked_unit_mw: {type: number}
        excluded_units: *ids
        makeup_units: *ids

    Trip:
      type: object
      properties: &trip
        feeder: {type: integer}
        event_id: {type: [string, "null"]}
        version: {type: integer}
        cause: {enum: [table, default, makeup, underfrequency, manual, frequency_loop, relief]}
        outcome: {enum: [tripped, breaker_failed, blocked]}
        commanded_at_us: {type: integer}
        load_mw: {type: number}
        earlier_position: {<<: *position, description: "Just before the command. If it is unknown, the breaker may have been open already."}
        evidence:
          enum: [command, pickup, order, telemetry]
          description: "command is the substation's record. With pickup (a stage's, in its journal) or order (a committed one), it found the breaker open after a crash. Releases up to 0.2 inferred trips from telemetry."
        is_inferred: {type: boolean, description: "The evidence is not command. commanded_at_us is then the end of the stage's delay, or the time of the order or the detection."}

    UncommandedOpening:
      type: object
      properties:
        feeder: {type: integer}
        feeder_name: *past_name
        cause: {type: string, description: "cause_unknown, or the cause of the trip with evidence order that explains it."}
        closed_at_us: {type: [integer, "null"], description: The latest closed position that the substation knows.}
        opened_at_us: {type: integer, description: The first open position.}
        is_observed: {type: boolean, description: False if the substation found the breaker open at its start.}
        load_mw: {type: number, description: "The last measurement, or 0."}

    UnitOpening:
      type: object
      properties:
        unit: {type: integer}
        unit_name: *past_name
        cause: {type: string, description: "cause_unknown, or the cause of the trip with evidence order that explains it."}
        closed_at_us: {type: [integer, "null"], description: The latest closed position that the substation knows.}
        opened_at_us: {type: integer, description: The first open position.}
        is_observed: {type: boolean, description: False if the substation found the breaker open at its start.}
        output_mw: {type: number, description: "The last measurement, or 0."}

    NamedTrip:
      type: object
      properties:
        <<: *trip
        feeder_name: *past_name

    UnitTrip:
      type: object
      properties: &unit_trip
        unit: {type: integer}
        event_id: {type: string, description: A replacement names the event whose unit it replaces.}
        version: {type: integer}
        cause: {enum: [table, makeup]}
        outcome: {enum: [tripped, breaker_failed, blocked]}
        commanded_at_us: {type: integer}
        output_mw: {type: number}
        earlier_position: *position
        evidence: {enum: [command]}
        is_inferred: {type: boolean}

    NamedUnitTrip:
      type: object
      properties:
        <<: *unit_trip
        unit_name: *past_name

    Unit:
      type: object
      properties:
        unit: {type: integer, description: The index of its generator.}
        name: {type: string}
        substation: {type: integer}
        cost: {type: number}
        response_ms: {type: number}
        state:
          enum: [available, tripped, breaker_failed, inhibited, unreachable, unmeasured, not_generating]
          description: The first that applies after available, which alone lets the next table arm it.
        is_inhibited: {type: boolean}
        output_mw: {type: [number, "null"], description: At the latest table's snapshot. Null if it is not measured.}
        contingencies: {<<: *ids, description: "Those whose entries in the active table would trip it, alone or in a pair."}
        trip: {oneOf: [$ref: "#/components/schemas/UnitTrip", type: "null"], description: While its state is tripped.}
