openapi: 3.1.0
info:
  title: qlease console API
  version: "1"
  description: >
    Signs with one key. A shared console gets the token from its proxy, and a POST needs its Origin.
    A POST with an X-Expected-Signer header fails with status 412 unless that is the signer.id of /overview.
    Registry reads are confirmed
    by a quorum of replicas. Motion modes are reported by robots through gateways and are advisory.
    A request covers all cells unless it names some. It fails if one of them does not answer, or its response names that cell.
servers: [{ url: /api/v1 }]
security: [{ token: [] }]

paths:
  /overview:
    get:
      operationId: getOverview
      summary: Replica health and sites, polled every 2 s
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: The latest poll. Available without a quorum.
          content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } }
        default: { $ref: "#/components/responses/Error" }
  /history:
    get:
      operationId: getHistory
      summary: Robots by motion mode for up to ten minutes since the console started
      parameters: [{ name: site, in: query, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: Samples, oldest first. There are none from before the first read of the sites, or while the console was paused.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Sample" } } } }
        default: { $ref: "#/components/responses/Error" }
  /sites/{site}/zones:
    get:
      operationId: listZones
      summary: The robots admitted to each zone, by motion mode
      parameters: [{ name: site, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: Zones in order of creation
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Zone" } } } }
        default: { $ref: "#/components/responses/Error" }
  /sites/{site}/floors:
    get:
      operationId: listFloors
      summary: The site's signed map
      parameters: [{ name: site, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: Floors in order of their map IDs
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Floor" } } } }
        default: { $ref: "#/components/responses/Error" }
  /sites/{site}/positions:
    get:
      operationId: listPositions
      summary: The robots' last positions and unmatched detections, as the gateways report them
      parameters: [{ name: site, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: Unverified reports. Gateways withhold them unless a quorum confirms the console's key.
          content: { application/json: { schema: { $ref: "#/components/schemas/Positions" } } }
        default: { $ref: "#/components/responses/Error" }
  /sites/{site}/policy:
    parameters: [{ name: site, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
    get:
      operationId: getPolicy
      summary: A site's policy
      responses:
        "200": { description: The policy, content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: replacePolicy
      summary: Replace a site's policy. It needs the approval threshold.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Policy" } } } }
      responses:
        "200": { description: The change is acknowledged or proposed, content: { application/json: { schema: { $ref: "#/components/schemas/ConfigurationResult" } } } }
        default: { $ref: "#/components/responses/Error" }
  /sites/{site}/limited-time:
    get:
      operationId: getLimitedTime
      summary: How long the robots had a cause for the conservative speed, since each gateway started
      parameters: [{ name: site, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200": { description: Unverified reports, content: { application/json: { schema: { $ref: "#/components/schemas/LimitedTime" } } } }
        default: { $ref: "#/components/responses/Error" }
  /operators:
    get:
      operationId: listOperators
      summary: The operators and their limits
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      responses:
        "200": { description: By name, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/OperatorEntry" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /operators/{name}/limits:
    post:
      operationId: replaceLimits
      summary: Replace an operator's limits in one cell. It needs the approval threshold.
      parameters: [{ name: name, in: path, required: true, schema: { type: string } }, { $ref: "#/components/parameters/Cell" }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/OperatorLimits" } } } }
      responses:
        "200": { description: The change is acknowledged or proposed, content: { application/json: { schema: { $ref: "#/components/schemas/ConfigurationResult" } } } }
        default: { $ref: "#/components/responses/Error" }
  /robots:
    get:
      operationId: listRobots
      summary: Search robots
      parameters:
        - $ref: "#/components/parameters/Cell"
        - { name: search, in: query, description: Part of the ID in any letter case, schema: { type: string } }
        - { name: site, in: query, schema: { type: string } }
        - { name: zone, in: query, description: Requires site, schema: { type: string } }
        - { name: labels, in: query, description: "key=value;key=value", schema: { type: string } }
        - { name: status, in: query, schema: { $ref: "#/components/schemas/RobotStatus" } }
        - { name: mode, in: query, schema: { $ref: "#/components/schemas/Mode" } }
        - { name: conservative, in: query, description: The same as mode=conservative, schema: { type: boolean } }
        - { name: at, in: query, description: "The robots as they were at this time, in the forms of since. It replays the log, must follow the last pruning, and excludes mode", schema: { type: string } }
        - { name: cursor, in: query, description: next_cursor of the previous page, schema: { type: string } }
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: A page in ID order. A page can be short; only a null next_cursor marks the end.
          content: { application/json: { schema: { $ref: "#/components/schemas/RobotPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /robots/{id}:
    get:
      operationId: getRobot
      summary: A robot's state, why it is slow, and its history
      parameters: [{ $ref: "#/components/parameters/Id" }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: An unknown ID has the status unenrolled
          content: { application/json: { schema: { $ref: "#/components/schemas/Explanation" } } }
        default: { $ref: "#/components/responses/Error" }
  /robots/{id}/report:
    get:
      operationId: getRobotReport
      summary: What the gateways know about a robot. It needs no quorum, and is advisory.
      parameters: [{ $ref: "#/components/parameters/Id" }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: From the latest poll
          content: { application/json: { schema: { $ref: "#/components/schemas/RobotReport" } } }
        default: { $ref: "#/components/responses/Error" }
  /robots/{id}/contacts:
    get:
      operationId: listContacts
      summary: The robots that had a contact with this one. The list is advisory.
      parameters:
        - $ref: "#/components/parameters/Cell"
        - { $ref: "#/components/parameters/Id" }
        - { name: since, in: query, schema: { type: string }, description: "An RFC 3339 time, a UTC date or an age such as 90m. The default is an hour before until." }
        - { name: until, in: query, schema: { type: string }, description: The default is now. }
      responses:
        "200":
          description: Most recent first
          content: { application/json: { schema: { $ref: "#/components/schemas/Exposure" } } }
        default: { $ref: "#/components/responses/Error" }
  /operator:
    get:
      operationId: getOperator
      summary: The operator whose key the console uses
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: The operator
          content: { application/json: { schema: { $ref: "#/components/schemas/Operator" } } }
        default: { $ref: "#/components/responses/Error" }
  /operations:
    post:
      operationId: previewOperation
      summary: Preview a change. Nothing is submitted.
      description: >
        The preview fixes the robots and their versions. A revocation by ID needs no quorum. The console
        remembers 4,096 operations, each for at least a minute after its last step, and answers 429 if it has no room.
      requestBody:
        required: true
        description: At most 2 MiB
        content:
          application/json:
            schema:
              type: object
              required: [selector, change]
              properties:
                selector: { $ref: "#/components/schemas/Selector" }
                change: { $ref: "#/components/schemas/Change" }
                cell: { type: string, description: Change only this cell. Otherwise a change that can add trust needs every cell or a site. }
                block_unknown_ids: { type: boolean, description: Also revoke IDs that were never enrolled }
                lift_all_revocations: { type: boolean, description: Reinstate even robots that several revocations cover }
                replaces: { type: string, description: "The ID of a preview that must never be signed, even if this request fails. The status is 410 if it is already signed or has a successor." }
      responses:
        "200": { $ref: "#/components/responses/Operation" }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}:
    get:
      operationId: getOperation
      summary: The progress of an operation
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Operation" }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}/robots:
    get:
      operationId: listOperationRobots
      summary: All robots of the preview
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { description: In ID order, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Robot" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}/still-revoked:
    get:
      operationId: listStillRevokedRobots
      summary: The present state of the robots in the preview's still_revoked
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { description: In ID order, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Robot" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}/revocations:
    get:
      operationId: listOperationRevocations
      summary: The revocations that cover the robots that the preview found revoked
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { description: Newest first, content: { application/json: { schema: { $ref: "#/components/schemas/Revocations" } } } }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}/dismiss:
    post:
      operationId: dismissOperation
      summary: Delete the saved change of one of unread_operations
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { description: The operation, content: { application/json: { schema: { $ref: "#/components/schemas/Operation" } } } }
        default: { $ref: "#/components/responses/Error" }
  /operations/{id}/submit:
    post:
      operationId: submitOperation
      summary: Sign and submit a preview, and wait for its receipts
      description: A repeated request signs nothing and returns the current result of the first. Before its first 200 for a removal that was applied meanwhile, it checks that the removal is still in force, which needs a quorum.
      parameters: [{ $ref: "#/components/parameters/Id" }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [reason], properties: { reason: { type: string, minLength: 1 } } }
      responses:
        "200": { $ref: "#/components/responses/Operation", description: Every ID is applied and acknowledged }
        "409": { $ref: "#/components/responses/Operation", description: "An ID was not applied or is no longer in force, the decision was refused or is not sent again, or a selector missed a cell" }
        "503": { $ref: "#/components/responses/Operation", description: The change was not sent to every cell }
        "504": { $ref: "#/components/responses/Operation", description: The outcome is unknown. Poll the operation. }
        default: { $ref: "#/components/responses/Error" }
  /join-tokens:
    get:
      operationId: listJoinTokens
      summary: The join tokens of all sites
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      responses:
        "200": { description: By cell and newest first, content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/JoinToken" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createJoinToken
      summary: Register a join token
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [site, zones, count, lifetime_s]
              properties:
                site: { type: string }
                zones: { $ref: "#/components/schemas/Names" }
                labels: { type: string, description: "key=value;key=value" }
                count: { type: integer, minimum: 1 }
                lifetime_s: { type: integer, minimum: 1 }
                until: { $ref: "#/components/schemas/EndTime", description: The end of the grants }
                proxied: { type: boolean, description: Marks the grants as held by a fleet proxy }
      responses:
        "200": { description: The token is acknowledged, content: { application/json: { schema: { $ref: "#/components/schemas/CreatedToken" } } } }
        default: { $ref: "#/components/responses/Error" }
  /join-tokens/{id}/waiting:
    post:
      operationId: listWaitingRobots
      summary: The robots that hold the token and wait for approval
      parameters: [{ $ref: "#/components/parameters/Id" }, { $ref: "#/components/parameters/Cell" }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } } }
      responses:
        "200": { description: Authentic requests in ID order, content: { application/json: { schema: { $ref: "#/components/schemas/WaitingList" } } } }
        default: { $ref: "#/components/responses/Error" }
  /join-tokens/{id}/approve:
    post:
      operationId: approveRobots
      summary: Enrol the named waiting robots
      parameters: [{ $ref: "#/components/parameters/Id" }, { $ref: "#/components/parameters/Cell" }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } } }
      responses:
        "200": { description: Every enrolment is acknowledged, content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } } }
        "409": { description: Some robots were not enrolled, content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } } }
        "504": { description: No acknowledgement arrived in time, content: { application/json: { schema: { $ref: "#/components/schemas/Report" } } } }
        default: { $ref: "#/components/responses/Error" }
  /join-tokens/{id}/revoke:
    post:
      operationId: revokeJoinToken
      summary: Prevent further approvals with the token
      parameters: [{ $ref: "#/components/parameters/Id" }, { $ref: "#/components/parameters/Cell" }]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } } }
      responses:
        "200": { description: The revoked token, content: { application/json: { schema: { $ref: "#/components/schemas/JoinToken" } } } }
        default: { $ref: "#/components/responses/Error" }
  /decisions:
    get:
      operationId: listDecisions
      summary: The audit log, newest first, with the first five entries of each decision
      parameters:
        - $ref: "#/components/parameters/Cell"
        - $ref: "#/components/parameters/Robot"
        - $ref: "#/components/parameters/Operator"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: Decisions
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Decision" } } } }
        default: { $ref: "#/components/responses/Error" }
  /decisions.csv:
    get:
      operationId: downloadDecisions
      summary: All matching decisions, by cell and newest first, with one row for each entry
      parameters:
        - $ref: "#/components/parameters/Cell"
        - $ref: "#/components/parameters/Robot"
        - $ref: "#/components/parameters/Operator"
        - $ref: "#/components/parameters/Reason"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Before"
      responses:
        "200": { description: UTF-8 with a byte order mark. No cell is a formula., content: { text/csv: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /decisions/{digest}:
    get:
      operationId: getDecision
      summary: The state and all entries of a decision
      parameters: [{ name: digest, in: path, required: true, schema: { $ref: "#/components/schemas/Digest" } }, { $ref: "#/components/parameters/Cell" }]
      responses:
        "200":
          description: An unknown digest has the state not_committed. Only the console that signed a decision knows it as not_sent or refused.
          content: { application/json: { schema: { $ref: "#/components/schemas/DecisionStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /events:
    get:
      operationId: streamEvents
      summary: Committed decisions as server-sent events, in order and without gaps
      description: A shared console ends the stream after 30 s, so that its proxy checks the session again.
      parameters:
        - $ref: "#/components/parameters/Cell"
        - { name: after, in: query, description: "Start after this event ID instead of now. 0 is the log's start. An ID of another cluster, or without one, gets 410", schema: { type: string } }
        - { name: Last-Event-ID, in: header, description: Overrides after and takes the same values, schema: { type: string } }
      responses:
        "200":
          description: >
            Each `decision` event has a Decision as data. Its ID has `SEQUENCE-CLUSTER` for each cell, separated by commas, and a cell that it omits starts at 0.
            A `cell` event has a cell's name and read_error when it stops or resumes answering.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /audit/events:
    get:
      operationId: streamAuditEvents
      summary: The JSON Lines of `qlease audit list --follow`, with one event for each robot and for refused requests
      description: A shared console ends the stream after 30 s.
      parameters:
        - $ref: "#/components/parameters/Cell"
        - $ref: "#/components/parameters/Robot"
        - $ref: "#/components/parameters/Operator"
        - $ref: "#/components/parameters/Reason"
        - { name: after, in: query, description: "Start after the event with this cursor instead of now. 0 is the log's start. A cursor of another cluster gets 410", schema: { type: string } }
      responses:
        "200": { description: "Each line has a type (entry, refusal, gap or outage) and a cursor", content: { application/x-ndjson: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /audit/archive:
    get:
      operationId: downloadArchive
      summary: One cell's decisions since the last pruning, as `qlease audit export` writes them. Needs an administrator.
      parameters: [{ $ref: "#/components/parameters/Cell" }]
      responses:
        "200": { description: The archive, content: { application/octet-stream: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /audit/prune:
    post:
      operationId: pruneLog
      summary: Drop the decisions that an archive holds from one cell's replicas. Needs an administrator.
      parameters: [{ $ref: "#/components/parameters/Cell" }, { name: reason, in: query, schema: { type: string } }]
      requestBody: { required: true, content: { application/octet-stream: { schema: { type: string } } } }
      responses:
        "200":
          description: Without a proposal_file, the pruning is acknowledged.
          content: { application/json: { schema: { $ref: "#/components/schemas/Pruning" } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Cell: { name: cell, in: query, description: "Only these cells, separated by commas", schema: { type: string } }
    Id: { name: id, in: path, required: true, schema: { type: string } }
    Robot: { name: robot, in: query, description: The robot of an entry in any letter case, schema: { type: string } }
    Operator: { name: operator, in: query, description: A signer or the signed-in person, schema: { type: string } }
    Reason: { name: reason, in: query, description: Part of the reason in any letter case, schema: { type: string } }
    Since: { name: since, in: query, description: "An RFC 3339 time, a UTC date, or an age such as 8h", schema: { type: string } }
    Until: { name: until, in: query, description: Inclusive and in the forms of since, schema: { type: string } }
    After: { name: after, in: query, description: "Only higher sequences of this cluster's log. To follow the log across a recovery, use /events", schema: { $ref: "#/components/schemas/SequenceBounds" } }
    Before: { name: before, in: query, description: Only lower sequences, schema: { $ref: "#/components/schemas/SequenceBounds" } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 50 } }
  responses:
    Error:
      description: An error
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Operation:
      description: The operation
      content: { application/json: { schema: { $ref: "#/components/schemas/Operation" } } }
  schemas:
    Digest: { type: string, pattern: "^[0-9a-f]{64}$" }
    RobotId: { type: string, pattern: "^[A-Za-z0-9_.:-]{1,64}$" }
    CellName: { type: string, description: Present if the configuration names cells }
    SequenceBounds:
      oneOf:
        - { type: integer, minimum: 0, description: For a single cell }
        - { type: string, description: "CELL:SEQUENCE for any number of cells, separated by commas" }
    MissingCells:
      type: array
      items:
        type: object
        required: [cell, error, is_saved, is_refused]
        properties:
          cell: { type: string }
          error: { type: string }
          is_saved: { type: boolean, description: Whether the change is saved for the cell and sent when it answers }
          is_refused: { type: boolean, description: Whether the cell refuses the key }
    Cell:
      type: object
      description: Its fields mean the same as those of Overview and Health
      required: [name, cluster_id, role, can_add_trust, can_remove_trust, is_key_refused, is_key_privileged, decision_count, archived_decision_count, read_error, sites_time_ms, replica_count, ready_count, quorum_size, has_quorum, is_health_unknown, tolerable_failure_count, data_loss]
      properties:
        name: { type: [string, "null"], description: Null for a single cluster }
        cluster_id: { type: [string, "null"], description: Null if the cell's trust bundle cannot be read }
        role: { type: [string, "null"], description: Null until it has been read }
        can_add_trust: { type: boolean }
        can_remove_trust: { type: boolean }
        is_key_refused: { type: boolean }
        is_key_privileged: { type: boolean, description: The key of a shared console can add trust here. The console does not use that. }
        decision_count: { type: integer }
        archived_decision_count: { type: integer, description: The first decisions. Only archives hold them. }
        read_error: { type: [string, "null"] }
        sites_time_ms: { type: [integer, "null"] }
        replica_count: { type: integer }
        ready_count: { type: integer }
        quorum_size: { type: integer }
        has_quorum: { type: boolean }
        is_health_unknown: { type: boolean }
        tolerable_failure_count: { type: integer }
        data_loss: { type: [string, "null"] }
    Names: { type: array, items: { type: string } }
    Labels: { type: object, additionalProperties: { type: string } }
    EndTime: { type: string, description: "An RFC 3339 time, the last UTC day, a duration such as 90d, or never" }
    Policy:
      type: object
      description: Null is the robots' default.
      required: [configuration_version, separation_m, conservative_speed_m_s, pose_period_ms, enforce]
      properties:
        configuration_version: { type: integer, description: The version at which the values were read }
        separation_m: { type: [number, "null"] }
        conservative_speed_m_s: { type: [number, "null"] }
        pose_period_ms: { type: [integer, "null"] }
        enforce: { type: boolean, description: Ends observe-only mode. False does not start it again. }
        reason: { type: string }
    OperatorLimits:
      type: object
      description: Null is no limit.
      required: [configuration_version, until, robots_per_hour, read_sites]
      properties:
        configuration_version: { type: integer, description: The version at which the values were read }
        until: { type: [string, "null"], description: An EndTime }
        robots_per_hour: { type: [integer, "null"] }
        read_sites: { type: [array, "null"], items: { type: string } }
        reason: { type: string }
    OperatorEntry:
      type: object
      required: [name, role, configuration_version, until, robots_per_hour, used_count, refused_count, read_sites]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        name: { type: string }
        role: { type: string }
        configuration_version: { type: integer }
        until: { type: [string, "null"], format: date-time }
        robots_per_hour: { type: [integer, "null"] }
        used_count: { type: integer, description: The robots that count against the hourly limit }
        refused_count: { type: integer, description: "The entries that it has refused, until an hour after the last" }
        read_sites: { type: [array, "null"], items: { type: string } }
    ConfigurationResult:
      type: object
      required: [proposal_file]
      properties:
        proposal_file: { type: [string, "null"], description: "If further administrators must approve, nothing is submitted, and this is the file for `qlease decision approve` in hexadecimal" }
    LimitedTime:
      type: object
      required: [enforcing, observe_only, warnings]
      properties:
        enforcing: { $ref: "#/components/schemas/ModeTime" }
        observe_only: { $ref: "#/components/schemas/ModeTime" }
        warnings: { $ref: "#/components/schemas/Names" }
    ModeTime:
      type: object
      required: [measured_s, limited_s, causes]
      properties:
        measured_s: { type: number }
        limited_s: { type: number }
        causes:
          type: array
          items:
            type: object
            required: [reason, zone, limited_s, percent]
            properties: { reason: { type: string }, zone: { type: [string, "null"] }, limited_s: { type: number }, percent: { type: number } }
    RobotStatus: { enum: [unenrolled, active, expired, revoked, retired, incoming, departed, unreadable] }
    Mode:
      enum: [normal, conservative, not_enforcing, silent, unknown]
      description: Without a recent report, a robot is silent if it is active and all gateways of its site answer, and otherwise unknown.
    Error:
      type: object
      required: [code, message]
      properties:
        code: { enum: [invalid_request, invalid_token, missing_person, signer_changed, ambiguous_ids, outdated_preview, forbidden_origin, rejected, not_found, too_many_operations, unknown_event, pruned, unavailable] }
        message: { type: string }
        list: { $ref: "#/components/schemas/AmbiguousList" }
    AmbiguousList:
      type: object
      description: "Comes with the code ambiguous_ids. Repeat the request with selector.column, or with the chosen IDs."
      required: [rows, columns, missing_column, unknown_ids, is_verified]
      properties:
        rows:
          type: array
          items:
            type: object
            required: [number, text, is_text, ids]
            properties:
              number: { type: integer }
              text: { type: string }
              is_text: { type: boolean, description: Whether the row holds more than IDs }
              ids: { $ref: "#/components/schemas/Names" }
        columns:
          type: array
          description: Empty unless the text resembles a table
          items: { type: object, required: [name, robot_count], properties: { name: { type: string }, robot_count: { type: integer } } }
        missing_column: { type: [string, "null"] }
        unknown_ids: { $ref: "#/components/schemas/UnappliedIds", description: The words that are probably mistyped IDs }
        is_verified: { type: boolean, description: Without a quorum every word that can be an ID is listed }
    ModeCounts:
      type: object
      required: [normal, conservative, not_enforcing, silent, unknown]
      properties:
        normal: { type: integer }
        conservative: { type: integer }
        not_enforcing: { type: integer }
        silent: { type: integer }
        unknown: { type: integer }
    Sample:
      type: object
      required: [time_ms, modes]
      properties: { time_ms: { type: integer }, modes: { $ref: "#/components/schemas/ModeCounts" } }
    Zone:
      type: object
      required: [name, modes]
      properties: { name: { type: string }, modes: { $ref: "#/components/schemas/ModeCounts" } }
    PositionMm: { type: array, items: { type: integer }, minItems: 2, maxItems: 2, description: x and y in millimetres }
    Floor:
      type: object
      required: [map_id, map_tag, polygons]
      properties:
        map_id: { type: string }
        map_tag: { type: integer, description: The hash of map_id by which positions name the floor }
        polygons:
          type: array
          items:
            type: object
            required: [zone, vertices_mm]
            properties: { zone: { type: string }, vertices_mm: { type: array, items: { $ref: "#/components/schemas/PositionMm" } } }
    Positions:
      type: object
      required: [groups, unmatched, unlocated_count, warnings]
      properties:
        groups:
          type: array
          items:
            type: object
            required: [map_tag, is_revoked, mode, is_current, is_proxied, ids, positions_mm]
            properties:
              map_tag: { type: integer }
              is_revoked: { type: boolean }
              mode: { $ref: "#/components/schemas/Mode" }
              is_current: { type: boolean, description: Whether the positions were at most 3 s old when their gateways answered }
              is_proxied: { type: boolean, description: Whether a proxy reports for the robots }
              ids: { type: array, items: { type: string } }
              positions_mm: { type: array, description: In the order of ids, items: { $ref: "#/components/schemas/PositionMm" } }
        unmatched:
          type: array
          description: Detections that limit their reporter's speed. Several robots can report one object.
          items:
            type: object
            required: [map_tag, position_mm, reported_by]
            properties: { map_tag: { type: integer }, position_mm: { $ref: "#/components/schemas/PositionMm" }, reported_by: { type: string } }
        unlocated_count: { type: integer, description: Robots without a position from the last 10 minutes }
        warnings: { type: array, items: { type: string } }
    Operator:
      type: object
      required: [name, role, fingerprint, person]
      properties: { cells: { type: array, items: { type: object, required: [cell, name, role], properties: { cell: { type: string }, name: { type: string }, role: { type: string }, limits: { type: [string, "null"] } } } }, unchecked_cells: { $ref: "#/components/schemas/Names", description: The cells that did not answer }, person: { type: [string, "null"], description: Who is signed in to a shared console }, name: { type: string }, role: { type: string }, limits: { type: [string, "null"] }, fingerprint: { $ref: "#/components/schemas/Digest" } }
    Overview:
      type: object
      description: With several cells, health is that of the weakest, read_error and sites_time_ms are the worst, a permission holds in some cell, and disks has only the low ones.
      required: [time_ms, age_ms, signer, can_add_trust, can_remove_trust, is_key_refused, decision_count, health, read_error, sites_time_ms, sites, pending_operations, pending_errors, unread_operations, feed_warnings, alerts, cloned_robots, disks, cells, duplicate_count, duplicates, unfinished_moves, pending_operator_removals]
      properties:
        cells: { type: array, items: { $ref: "#/components/schemas/Cell" } }
        duplicate_count: { type: integer }
        duplicates:
          type: array
          description: The first 100 IDs and keys that are active in one cell, and active or revoked in another
          items:
            type: object
            required: [kind, value, robots, description]
            properties: { kind: { enum: [id, key] }, value: { type: string }, robots: { type: array, items: { $ref: "#/components/schemas/Robot" } }, description: { type: string } }
        unfinished_moves: { $ref: "#/components/schemas/Names", description: The moves between cells that have stalled }
        pending_operator_removals: { $ref: "#/components/schemas/Names", description: The saved removals of operators that a cell has not acknowledged }
        time_ms: { type: integer, description: Unix time of the poll }
        decision_count: { type: integer, description: The audit log has at least this many decisions }
        signer:
          type: object
          required: [id, person]
          properties: { id: { type: string, description: Changes with the key or the person }, person: { type: [string, "null"] } }
        can_add_trust: { type: boolean, description: False once the key is known to be that of a responder or viewer }
        can_remove_trust: { type: boolean, description: False once the key is known to be that of a viewer }
        is_key_refused: { type: boolean, description: The replicas do not know the key as an operator's. Both permissions are then false. }
        health: { $ref: "#/components/schemas/Health" }
        read_error: { type: [string, "null"], description: If set then sites come from an earlier poll }
        age_ms: { type: integer, description: The time since the poll began }
        sites_time_ms: { type: [integer, "null"], description: Unix time at which a quorum confirmed the sites. If null then they are unknown. }
        cloned_robots: { $ref: "#/components/schemas/Names", description: The robots whose key a gateway has seen in use by several agents at once }
        alerts: { $ref: "#/components/schemas/Names", description: "Grants, admissions and keys that end within 7 days, and refusals of hourly limits" }
        feed_warnings: { type: array, items: { type: string }, description: Open feeds and missing or refused gateway keys }
        disks:
          type: array
          description: The file system of each replica that reports it
          items:
            type: object
            required: [replica_id, capacity_bytes, available_bytes, growth_bytes_per_day, used_percent, remaining_days, is_low, description]
            properties:
              replica_id: { type: integer }
              cell: { $ref: "#/components/schemas/CellName" }
              capacity_bytes: { type: integer }
              available_bytes: { type: integer }
              growth_bytes_per_day: { type: integer }
              used_percent: { type: integer }
              remaining_days: { type: [integer, "null"], description: Null if it does not grow }
              is_low: { type: boolean, description: At least 80% is used or under 30 days remain }
              description: { type: string }
        pending_operations:
          type: array
          description: The changes that timed out and that the console keeps sending
          items: { type: object, required: [id, robot_count, cells], properties: { cells: { $ref: "#/components/schemas/Names" }, id: { type: string }, robot_count: { type: integer } } }
        unread_operations:
          type: array
          description: The resent changes that did not apply to every ID, until they are dismissed
          items: { type: object, required: [id, message], properties: { id: { type: string }, message: { type: string } } }
        pending_errors: { $ref: "#/components/schemas/Names", description: Why kept revocations cannot be read from disk }
        sites: { type: array, items: { $ref: "#/components/schemas/Site" } }
    Site:
      type: object
      required: [id, name, zone_names, version, active_count, revoked_count, is_in_role, modes, gateways]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        is_in_role: { type: boolean, description: False once it is known that the key cannot change this site }
        id: { type: integer }
        name: { type: string }
        zone_names: { $ref: "#/components/schemas/Names" }
        version: { type: integer }
        active_count: { type: integer }
        revoked_count: { type: integer }
        modes: { $ref: "#/components/schemas/ModeCounts", description: All active and revoked robots }
        gateways:
          type: array
          items:
            type: object
            required: [address, site_version, has_reports, error]
            properties:
              address: { type: string }
              site_version: { type: [integer, "null"] }
              has_reports: { type: boolean, description: Whether any host behind the address answered with its list of reports }
              error: { type: [string, "null"], description: Why a host behind the address gave no reports }
    Health:
      type: object
      required: [cluster_id, epoch, height, ready_count, quorum_size, has_quorum, tolerable_failure_count, replicas]
      properties:
        cluster_id: { type: string }
        epoch: { type: integer }
        height: { type: [integer, "null"] }
        ready_count: { type: integer }
        quorum_size: { type: integer }
        has_quorum: { type: boolean }
        data_loss: { type: [string, "null"], description: Why the cluster cannot regain a quorum by itself. }
        tolerable_failure_count: { type: integer }
        replicas: { type: array, items: { $ref: "#/components/schemas/Replica" } }
    Replica:
      type: object
      required: [id, address, state, problem, lag, round_trip_ms, clock_offset_ms, accused_by, status]
      properties:
        id: { type: integer }
        address: { type: string }
        state: { enum: [ready, recovering, disconnected, stopped, unreachable, unknown] }
        problem: { type: [string, "null"] }
        lag: { type: [integer, "null"], description: In blocks }
        round_trip_ms: { type: [number, "null"] }
        clock_offset_ms: { type: [number, "null"], description: Relative to the console's clock }
        accused_by: { type: array, items: { type: integer } }
        status:
          type: [object, "null"]
          description: The replica's own claims
          required: [height, pending_decision_count, evidence]
          properties:
            height: { type: integer }
            pending_decision_count: { type: integer }
            evidence:
              type: array
              items:
                type: object
                required: [replica_id, kind, count, detail]
                properties: { replica_id: { type: integer }, kind: { type: string }, count: { type: integer }, detail: { type: string } }
    Robot:
      type: object
      required: [id, status, version, site, zones, labels, key_hash]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        id: { $ref: "#/components/schemas/RobotId" }
        status: { $ref: "#/components/schemas/RobotStatus" }
        version: { type: integer }
        site: { type: [string, "null"] }
        zones: { $ref: "#/components/schemas/Names" }
        labels: { $ref: "#/components/schemas/Labels" }
        key_hash: { type: [string, "null"] }
        until: { type: string, format: date-time, description: The end of the grant }
        zones_until: { type: object, additionalProperties: { type: string, format: date-time }, description: The end of each admission that has its own }
        proxied: { type: boolean }
    Pruning:
      type: object
      required: [decision_count, unsigned_decision_count, digest, proposal_file]
      properties:
        decision_count: { type: integer, description: 0 if the archive's decisions are already pruned }
        unsigned_decision_count: { type: integer, description: The decisions whose operators' signatures the archive lacks }
        digest: { type: [string, "null"] }
        proposal_file: { type: [string, "null"], description: "If further administrators must approve, the file for `qlease decision approve`, in hexadecimal" }
    RobotPage:
      type: object
      required: [robots, next_cursor, position, unknown_mode_count]
      properties:
        cells:
          type: array
          description: Named cells are searched in the console's copies. With a read_error, a copy is out of date or missing.
          items: { type: object, required: [name, sites_time_ms, read_error], properties: { name: { type: string }, sites_time_ms: { type: [integer, "null"] }, read_error: { type: [string, "null"] } } }
        unknown_mode_count: { type: integer, description: The robots that are left out only because their mode is unknown }
        position:
          type: [object, "null"]
          description: From the console's copy. previous_cursor is null if the previous page is the first.
          required: [offset, total_count, previous_cursor]
          properties: { offset: { type: integer }, total_count: { type: integer }, previous_cursor: { type: [string, "null"] } }
        robots:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Robot"
              - { type: object, required: [mode], properties: { mode: { $ref: "#/components/schemas/Mode" } } }
        next_cursor: { type: [string, "null"] }
    Exposure:
      type: object
      required: [since, until, contacts, statuses, sites, uncovered_robots, warnings]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        sites: { type: object, description: By the ID of each enrolled contact, additionalProperties: { type: string } }
        statuses: { type: object, description: By the ID of each contact, additionalProperties: { $ref: "#/components/schemas/RobotStatus" } }
        since: { type: string }
        until: { type: string }
        contacts:
          type: array
          items:
            type: object
            required: [id, first_at, last_at, is_confirmed]
            properties:
              id: { type: string }
              first_at: { type: string }
              last_at: { type: string }
              is_confirmed: { type: boolean, description: False if only the robot in the path reported the contact }
        uncovered_robots: { type: array, items: { type: string }, description: Robots whose reports do not cover the period }
        warnings: { type: array, items: { type: string }, description: Each reason why the list may be incomplete }
    StatusReport:
      type: [object, "null"]
      description: The robot's latest report
      required: [age_ms, status]
      properties:
        age_ms: { type: integer }
        status: { type: object, required: [conservative_reason], properties: { conservative_reason: { type: [string, "null"] } } }
    RobotReport:
      type: object
      required: [mode, report]
      properties: { cell: { $ref: "#/components/schemas/CellName" }, mode: { $ref: "#/components/schemas/Mode" }, report: { $ref: "#/components/schemas/StatusReport" } }
    Explanation:
      type: object
      required: [robot, mode, report, findings, history]
      properties:
        archived_sequence: { type: integer, description: The history omits the decisions up to this one. Only archives hold them. }
        unchecked_cells: { $ref: "#/components/schemas/Names", description: The cells that did not answer and may have a robot with the same ID }
        report: { $ref: "#/components/schemas/StatusReport" }
        robot: { $ref: "#/components/schemas/Robot" }
        mode: { $ref: "#/components/schemas/Mode" }
        findings:
          type: array
          items:
            type: object
            required: [code, message, next_step]
            properties: { code: { type: string }, message: { type: string }, next_step: { type: string } }
        history:
          type: array
          items:
            type: object
            required: [version, action, details, created_at, author, reason, sequence, digest]
            properties:
              version: { type: integer }
              action: { type: string }
              details: { type: string }
              created_at: { type: string, format: date-time }
              author: { type: string }
              reason: { type: string }
              sequence: { type: integer }
              digest: { $ref: "#/components/schemas/Digest" }
    JoinToken:
      type: object
      required: [id, site, zones, labels, expires_at, count, used_count, state]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        id: { type: string }
        site: { type: string }
        zones: { $ref: "#/components/schemas/Names" }
        labels: { $ref: "#/components/schemas/Labels" }
        expires_at: { type: string, format: date-time }
        until: { type: string, format: date-time, description: The end of the grants }
        proxied: { type: boolean }
        count: { type: integer }
        used_count: { type: integer }
        state: { enum: [usable, revoked, expired, used_up] }
    CreatedToken:
      type: object
      required: [id, token_file]
      properties: { cell: { $ref: "#/components/schemas/CellName" }, id: { type: string }, token_file: { type: string, description: The content of the file. It holds a secret. } }
    TokenRequest:
      type: object
      properties:
        skip_unreachable_cells: { type: boolean, description: Approve although another cell cannot be asked for the IDs and keys }
        token_file: { type: string, description: The content of the file. Only the token's creator sees and approves robots without it. }
        reason: { type: string }
        robots:
          type: array
          description: Required for an approval
          items: { type: object, required: [id], properties: { id: { $ref: "#/components/schemas/RobotId" }, key_hash: { $ref: "#/components/schemas/Digest" } } }
    WaitingRobot:
      type: object
      required: [id, key_hash, age_s, problem, is_approvable]
      properties:
        id: { $ref: "#/components/schemas/RobotId" }
        key_hash: { $ref: "#/components/schemas/Digest" }
        age_s: { type: integer }
        problem: { type: [string, "null"] }
        is_approvable: { type: boolean, description: Whether an approval that names the key hash can enrol the robot }
    WaitingList:
      type: object
      required: [token, robots, warnings]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        token: { $ref: "#/components/schemas/JoinToken" }
        robots: { type: array, items: { $ref: "#/components/schemas/WaitingRobot" } }
        warnings: { $ref: "#/components/schemas/Names" }
    Selector:
      type: object
      description: A robot must meet all given conditions. At least one is required. A request must omit a condition that would be empty.
      properties:
        ids: { $ref: "#/components/schemas/Names", description: Each item is one ID or a pasted list of IDs }
        column: { type: string, description: The header of the column of IDs in a pasted table }
        has_literal_ids: { type: boolean, description: "Each item of ids is meant as one ID, and is reported if it is invalid" }
        site: { type: [string, "null"] }
        zones: { $ref: "#/components/schemas/Names" }
        labels: { oneOf: [{ $ref: "#/components/schemas/Labels" }, { type: string }] }
        status: { oneOf: [{ $ref: "#/components/schemas/RobotStatus" }, { type: "null" }] }
        revoked_by: { type: array, description: The revocations that a reinstatement lifts, items: { $ref: "#/components/schemas/Digest" } }
        search: { type: string }
        ends_by: { $ref: "#/components/schemas/EndTime", description: The grant or an admission ends by then }
    Change:
      type: object
      required: [action]
      properties:
        action: { enum: [revoke, admit, remove_zones, reinstate, move, retire, release, rotate_key, update_labels, set_labels, set_end, set_proxied] }
        until: { $ref: "#/components/schemas/EndTime", description: "For set_end, and optionally for admit" }
        proxied: { type: boolean, description: For set_proxied }
        zones: { $ref: "#/components/schemas/Names", description: "For admit, remove_zones and move" }
        site: { type: string, description: For move }
        key_hash: { $ref: "#/components/schemas/Digest", description: For rotate_key }
        labels: { $ref: "#/components/schemas/Labels", description: "update_labels merges them, and set_labels replaces all" }
        remove: { $ref: "#/components/schemas/Names", description: The label keys that update_labels removes }
    StillRevokedRobots:
      type: array
      description: The robots from which a revocation is lifted, while others keep them revoked
      items: { type: object, required: [id, message], properties: { id: { type: string }, message: { type: string } } }
    UnappliedIds:
      type: array
      items:
        type: object
        required: [id, cause, message, suggestions]
        properties:
          id: { type: string }
          cause: { enum: [invalid, unknown, excluded, other_revocation, ineligible, undone] }
          message: { type: string }
          suggestions: { $ref: "#/components/schemas/Names" }
    Revocations:
      type: array
      items:
        type: object
        required: [digest, created_at, author, person, reason, robot_count]
        properties:
          person: { type: [string, "null"] }
          digest: { $ref: "#/components/schemas/Digest" }
          created_at: { type: string, format: date-time }
          author: { type: string }
          reason: { type: string }
          robot_count: { type: integer }
    CorrectedIds:
      type: array
      items: { type: object, required: [given, id], properties: { given: { type: string }, id: { type: string } } }
    EntryResult:
      type: object
      required: [result]
      properties: { result: { enum: [applied, rejected, unknown, not_sent] }, version: { type: integer }, error: { type: string } }
    Operation:
      type: object
      required:
        [id, cell, missing_cells, cell_progress, state, is_resending, is_effective, selector, change, robot_count, entry_count, unenrolled_count, is_verified, unverified_ids, unchanged_ids, skipped_titles, not_applied, still_revoked, corrected_ids, revocations, robots, digests, report, replaced_by]
      properties:
        cell: { type: [string, "null"], description: The only cell that the change concerns }
        missing_cells: { $ref: "#/components/schemas/MissingCells", description: The cells that did not answer the preview }
        cell_progress: { type: object, description: The step that each named cell's decisions have reached, additionalProperties: { enum: [null, submitted, committed, acknowledged] } }
        id: { type: string }
        state:
          enum: [previewed, replaced, sending, submitted, committed, acknowledged, effective, rejected, refused, not_sent, outcome_unknown, needs_confirmation, discarded, other_cluster, unverifiable, incomplete]
          description: |
            | State | Meaning | Status of `submit` |
            |---|---|---|
            | previewed | Nothing is signed. | |
            | replaced | The preview was edited. | 410 |
            | sending, submitted, committed | It is signed, has reached a correct replica, or is on its disk. | |
            | acknowledged | Five receipts report every ID as applied. | 200 |
            | effective | The removed trust has ended on every robot. | 200 |
            | rejected | Some IDs were not applied, or have been undone. | 409 |
            | refused | The replicas did not accept it. | 409 |
            | incomplete | A cell did not get it. | 409 |
            | needs_confirmation | A robot has gained trust since, so it is not resent. | 409 |
            | discarded | Its file was deleted. A replica that has it can still commit it. | 409 |
            | other_cluster | It was signed before a recovery, or for another cluster. | 409 |
            | unverifiable | It was applied, but the key can no longer read whether it holds. | 409 |
            | not_sent | No replica of a cell was reachable for 10 s. | 503 |
            | outcome_unknown | Too few receipts arrived within 10 s, or 70 s on a slow link. | 504 |
        replaced_by: { type: [string, "null"], description: "The ID of the edited preview, unless the edit failed or is in progress" }
        is_resending: { type: boolean, description: The first attempt timed out and the console keeps sending the decisions }
        is_effective: { type: boolean, description: "The trust that the applied entries removed has ended, even if other IDs were rejected" }
        selector: { description: Without ids. Null for a change that was kept on disk., oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Selector" }] }
        change: { description: Null for a change that was kept on disk, oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Change" }] }
        robot_count: { type: integer }
        entry_count: { type: integer, description: Includes lifts from robots that another revocation keeps revoked }
        unenrolled_count: { type: integer, description: Given IDs that were never enrolled and may be mistyped }
        is_verified: { type: boolean, description: Whether a quorum confirmed the selection }
        unchanged_ids: { $ref: "#/components/schemas/Names", description: "The robots that already have the requested zones, site or labels" }
        skipped_titles: { $ref: "#/components/schemas/Names", description: The rows above the header of a pasted table }
        unverified_ids: { $ref: "#/components/schemas/Names", description: The IDs that no answering cell has }
        not_applied: { $ref: "#/components/schemas/UnappliedIds" }
        still_revoked: { $ref: "#/components/schemas/StillRevokedRobots" }
        corrected_ids: { $ref: "#/components/schemas/CorrectedIds" }
        revocations: { $ref: "#/components/schemas/Revocations", description: The revocations that a reinstatement lifts }
        digests: { type: array, description: The signed decisions, items: { $ref: "#/components/schemas/Digest" } }
        robots: { type: array, description: The first 100, items: { $ref: "#/components/schemas/Robot" } }
        report: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Report" }] }
    Report:
      type: object
      required: [applied_count, rejected_count, unknown_count, not_sent_count, reinstated_count, still_revoked, not_applied, unchanged_ids, corrected_ids, effective_at, decisions, entries]
      properties:
        missing_cells: { $ref: "#/components/schemas/MissingCells", description: Absent if there are none }
        unchecked_cells: { $ref: "#/components/schemas/Names", description: The cells that an approval skipped }
        unchanged_ids: { $ref: "#/components/schemas/Names", description: The robots that were already as requested when their entry was applied }
        corrected_ids: { $ref: "#/components/schemas/CorrectedIds" }
        not_applied: { $ref: "#/components/schemas/UnappliedIds" }
        still_revoked: { $ref: "#/components/schemas/StillRevokedRobots" }
        reversed_entries: { $ref: "#/components/schemas/Names", description: The entries that a resent removal reversed and that may be newer than it. Absent if there are none }
        reinstated_count: { type: integer }
        not_sent_count: { type: integer }
        applied_count: { type: integer }
        rejected_count: { type: integer }
        unknown_count: { type: integer }
        effective_at: { type: [string, "null"], description: When the removed trust has ended on every robot }
        decisions:
          type: array
          items:
            type: object
            required: [digest, sequence, error]
            properties:
              digest: { $ref: "#/components/schemas/Digest" }
              cell: { $ref: "#/components/schemas/CellName" }
              sequence: { type: [integer, "null"] }
              error: { type: [string, "null"] }
              storage_error: { type: [string, "null"], description: Why the decision could not be kept on disk }
        entries:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/EntryResult"
              - { type: object, required: [id], properties: { id: { $ref: "#/components/schemas/RobotId" }, cell: { $ref: "#/components/schemas/CellName" } } }
    Decision:
      type: object
      required: [sequence, digest, epoch, height, created_at, signed_at, author, person, approved_by, reason, result, entries]
      properties:
        cell: { $ref: "#/components/schemas/CellName" }
        result: { enum: [applied, partly_applied, rejected], description: Of all entries }
        sequence: { type: integer }
        digest: { $ref: "#/components/schemas/Digest" }
        epoch: { type: integer }
        height: { type: integer }
        created_at: { type: string, format: date-time, description: On the replicas' clocks }
        signed_at: { type: string, format: date-time, description: On the author's clock }
        author: { type: string }
        person: { type: [string, "null"], description: The signed-in person whom the author names }
        approved_by: { $ref: "#/components/schemas/Names" }
        reason: { type: string }
        entry_count: { type: integer, description: Present where entries may be truncated }
        entries:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/EntryResult"
              - type: object
                required: [action, target, details]
                properties: { action: { type: string }, target: { type: string }, details: { type: string } }
    DecisionStatus:
      type: object
      required: [digest, state, results, decision]
      properties:
        digest: { $ref: "#/components/schemas/Digest" }
        state: { enum: [not_sent, refused, not_committed, committed, acknowledged] }
        message: { type: string, description: What is known of a decision that is not in the log }
        results: { type: array, items: { $ref: "#/components/schemas/EntryResult" } }
        undone: { $ref: "#/components/schemas/UnappliedIds", description: The applied entries that a later decision has reversed }
        decision: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Decision" }] }
