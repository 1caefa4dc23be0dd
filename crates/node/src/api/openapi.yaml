openapi: 3.1.0
info:
  title: Wulan terminal API
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Submits signed requests and queries to one replica. Signatures authenticate every message, so
    there are no sessions or tokens. `docs/wire-format.md` defines the signed bytes and how to
    verify a receipt.

    Only a verified receipt is final. After `refused`, `unknown` or a lost connection, the request
    may still execute: send the same bytes again, to any replica, or look its id up. A transfer with
    a reference may also be signed anew, and settles once.

    Amounts are decimal strings of minor units. Times are microseconds since the Unix epoch.
security: []
paths:
  /v1/cluster:
    get:
      operationId: getCluster
      summary: The cluster id and the replica's clock
      responses:
        "200":
          description: Compare `cluster_id` with the digest of your genesis.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
  /v1/requests:
    post:
      operationId: submitRequest
      summary: Submit a transfer, a balance read or an administrative action
      description: Idempotent. The same bytes execute at most once, and a reference settles at most once.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [request]
              properties: {request: {$ref: "#/components/schemas/SignedBytes"}}
      responses:
        "200":
          description: The result. `status` says whether the request took effect.
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestResult"}}}
        "400": {$ref: "#/components/responses/InvalidInput"}
        "408": {$ref: "#/components/responses/SlowBody"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Overloaded"}
  /v1/requests/batch:
    post:
      operationId: submitBatch
      summary: Submit many requests
      description: They execute independently and in any order.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/SignedBytes"}}
      responses:
        "200":
          description: One result for each request, in the order of `requests`.
          content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}
        "400": {$ref: "#/components/responses/InvalidInput"}
        "408": {$ref: "#/components/responses/SlowBody"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Overloaded"}
  /v1/queries:
    post:
      operationId: submitQuery
      summary: Read a request, a reference, a statement, a feed, remittances or the net positions
      description: |
        A terminal reads only its own bank's requests, accounts and credits. To receive payments,
        use `/v1/feed`.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: The answer. Pages and net positions are this replica's unverified response.
          content: {application/json: {schema: {$ref: "#/components/schemas/QueryResult"}}}
        "400": {$ref: "#/components/responses/InvalidInput"}
        "408": {$ref: "#/components/responses/SlowBody"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Overloaded"}
  /v1/feed:
    post:
      operationId: streamFeed
      summary: Stream a bank's debits and credits, with their proofs and remittances
      description: |
        The query is a `proven_feed`. Each line continues at the `next` of the previous one, and an
        empty page arrives after a second without a row. The response ends after `last_height`, after
        `timeout_ms`, when the query is 55 s old, under overload, or with a line that is no
        `feed_page`. Then sign a query from the last `next`.

        Some rows move no money. Book only those whose outcome is `settled`, and the fundings, issues and withdrawals.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody: {$ref: "#/components/requestBodies/Query"}
      responses:
        "200":
          description: One result on each line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/QueryResult"}}}
        "400": {$ref: "#/components/responses/InvalidInput"}
        "408": {$ref: "#/components/responses/SlowBody"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Overloaded"}
components:
  requestBodies:
    Query:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [query]
            properties: {query: {$ref: "#/components/schemas/SignedBytes"}}
  parameters:
    Timeout:
      name: timeout_ms
      in: query
      description: After this time, what has no reply is reported as `unknown`.
      schema: {type: integer, minimum: 1, maximum: 60000, default: 10000}
  responses:
    InvalidInput:
      description: The JSON, a parameter or an encoding is invalid. The call submitted nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    SlowBody:
      description: The body took over 10 s. The call submitted nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TooLarge:
      description: The body exceeds 8 MiB or 2,000 requests. The call submitted nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Overloaded:
      description: Too many requests are in flight. The call submitted nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    SignedBytes:
      description: A `Request` or a `SignedQuery` of the wire format, in hexadecimal.
      type: string
      pattern: "^[0-9a-fA-F]+$"
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Key: {type: string, pattern: "^[0-9a-f]{64}$"}
    Signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Amount: {type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit number of minor units.}
    Account: {type: string, pattern: "^[0-9]+-[0-9]+$", examples: ["7-1042"]}
    Integer: {type: integer, format: int64, minimum: 0}
    Error:
      type: object
      required: [status, error]
      properties: {status: {const: error}, error: {type: string}}
    Cluster:
      type: object
      required: [cluster_id, member_count, replica, time, validity_before_us, validity_after_us]
      properties:
        cluster_id: {$ref: "#/components/schemas/Digest"}
        member_count: {type: integer}
        replica: {type: integer}
        time: {$ref: "#/components/schemas/Integer"}
        validity_before_us: {$ref: "#/components/schemas/Integer"}
        validity_after_us: {$ref: "#/components/schemas/Integer"}
    RequestResult:
      oneOf:
        - $ref: "#/components/schemas/Settled"
        - $ref: "#/components/schemas/Reserved"
        - $ref: "#/components/schemas/Rejected"
        - $ref: "#/components/schemas/Refused"
        - $ref: "#/components/schemas/Unknown"
    BatchResults:
      type: object
      required: [results]
      properties: {results: {type: array, items: {$ref: "#/components/schemas/RequestResult"}}}
    QueryResult:
      oneOf:
        - $ref: "#/components/schemas/Settled"
        - $ref: "#/components/schemas/Rejected"
        - $ref: "#/components/schemas/Reserved"
        - $ref: "#/components/schemas/Resolutions"
        - $ref: "#/components/schemas/AgentDirectory"
        - $ref: "#/components/schemas/AgentHistory"
        - $ref: "#/components/schemas/RulesVersion"
        - $ref: "#/components/schemas/Absent"
        - $ref: "#/components/schemas/Page"
        - $ref: "#/components/schemas/Receipts"
        - $ref: "#/components/schemas/PaymentStatuses"
        - $ref: "#/components/schemas/ReferenceRules"
        - $ref: "#/components/schemas/KeyDirectory"
        - $ref: "#/components/schemas/Participants"
        - $ref: "#/components/schemas/NetPositions"
        - $ref: "#/components/schemas/InvalidRemittance"
        - $ref: "#/components/schemas/FeedPage"
        - $ref: "#/components/schemas/LatestSummary"
        - $ref: "#/components/schemas/ProvenBlock"
        - $ref: "#/components/schemas/ClosedDay"
        - $ref: "#/components/schemas/StatementSummary"
        - $ref: "#/components/schemas/StatementProgress"
        - $ref: "#/components/schemas/Table"
        - $ref: "#/components/schemas/KeyChanges"
        - $ref: "#/components/schemas/Currency"
        - $ref: "#/components/schemas/Refused"
        - $ref: "#/components/schemas/Unknown"
    Settled:
      description: Final. The request took effect, or the same payment had settled under its reference.
      type: object
      required: [status, receipt]
      properties:
        status: {const: settled}
        receipt: {$ref: "#/components/schemas/Receipt"}
        first_position:
          $ref: "#/components/schemas/Position"
          description: >-
            Present if the request repeats a reference and moved nothing. `receipt` proves that the
            payment settled at this position, and a `receipts` query returns that entry's receipt.
        is_repeat: {const: true, description: Present if an earlier request carried out the operation.}
    Reserved:
      description: Not final. The payee's bank has yet to answer. A `resolutions` query for `reservation` gets the result.
      type: object
      required: [status, reservation, receipt]
      properties:
        status: {const: reserved}
        reservation: {$ref: "#/components/schemas/Position"}
        receipt: {$ref: "#/components/schemas/Receipt"}
    Resolutions:
      description: The final results of any number of the reservations asked for. Ask again for the others.
      type: object
      required: [status, results]
      properties:
        status: {const: resolutions}
        results: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Settled"}, {$ref: "#/components/schemas/Rejected"}]}}
    AgentDirectory:
      description: This replica's unverified accounts of BICs and clearing member ids. Rely on them only if f + 1 replicas agree.
      type: object
      required: [status, entries]
      properties:
        status: {const: agent_directory}
        entries: {type: object, additionalProperties: {$ref: "#/components/schemas/Account"}}
    AgentHistory:
      description: The same directory, with the times at which identifiers have changed their bank.
      type: object
      required: [status, directory, changes]
      properties:
        status: {const: agent_history}
        directory: {type: object, description: It has the `entries` of an `agent_directory`.}
        changes: {type: array, items: {type: object, description: "`agent`, `former_account` or null, and the ledger `time`"}}
    RulesVersion:
      description: The rules version that a quorum has last approved, or 0 for that of the genesis. It is unverified.
      type: object
      required: [status, version]
      properties:
        status: {const: rules_version}
        version: {type: integer}
        coverage: {type: object, description: Which repeats of the bank's payments the ledger recognizes by itself}
    Rejected:
      description: Final. The operation has had no effect, and this request never will.
      type: object
      required: [status, code, message, receipt]
      properties:
        status: {const: rejected}
        code: {$ref: "#/components/schemas/Rejection"}
        message: {type: string}
        receipt: {$ref: "#/components/schemas/Receipt"}
    Refused:
      description: Not final. The same bytes may have executed, or may later, whatever a clock says.
      type: object
      required: [status, code, message]
      properties:
        status: {const: refused}
        code:
          enum: [busy, not_ready, too_early, unknown_terminal, too_old, invalid_signature, malformed,
                 not_authorized, undecided, unknown_account, period_open, damaged, outdated_keys]
        message: {type: string}
    Unknown:
      description: >-
        Not final. Without `code`, the timeout passed. With it, these bytes have no effect, but
        another request may have carried out their operation. `message` says what to do. After
        `payment_expired` or `return_window_ended`, a `payment_statuses` query finds the first result.
      type: object
      required: [status, message]
      properties: {status: {const: unknown}, code: {$ref: "#/components/schemas/Rejection"}, message: {type: string}}
    Absent:
      description: This replica's signed statement that the id never executed. Proof needs f + 1 replicas.
      type: object
      required: [status, absence]
      properties:
        status: {const: absent}
        absence:
          type: object
          required: [value, signer, signature]
          properties:
            value: {type: object, required: [id], properties: {id: {$ref: "#/components/schemas/RequestId"}}}
            signer: {type: integer}
            signature: {$ref: "#/components/schemas/Signature"}
    Page:
      type: object
      required: [status, rows, next, is_complete]
      properties:
        status: {const: page}
        rows:
          type: array
          items:
            type: object
            required: [position, ledger_time, entry]
            properties:
              position: {$ref: "#/components/schemas/Position"}
              ledger_time: {$ref: "#/components/schemas/Integer"}
              entry: {$ref: "#/components/schemas/Entry"}
        next: {$ref: "#/components/schemas/Position", description: The `start` of the next page.}
        is_complete: {type: boolean, description: Whether the page reaches the newest block.}
    Receipts:
      description: >-
        At least one of the receipts asked for, each with `remittance`. Ask again for the others.
        The refusal `too_old` means that this replica holds none of them: ask another.
      type: object
      required: [status, receipts]
      properties:
        status: {const: receipts}
        receipts: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Receipt"}}
    PaymentStatuses:
      description: This replica's unverified statuses of the query's first subjects, after block `height`. Ask again for the rest.
      type: object
      required: [status, height, statuses]
      properties:
        status: {const: payment_statuses}
        height: {$ref: "#/components/schemas/Integer"}
        statuses: {type: array, minItems: 1, items: {$ref: "#/components/schemas/PaymentStatus"}}
    PaymentStatus:
      oneOf:
        - enum: [unused, not_comparable, postdated, expired, needs_renewal]
        - type: object
          minProperties: 1
          maxProperties: 1
          properties:
            settled: {$ref: "#/components/schemas/Position"}
            reserved: {$ref: "#/components/schemas/Position"}
            rejected:
              type: object
              required: [reason, position]
              properties:
                reason: {$ref: "#/components/schemas/Rejection"}
                position: {oneOf: [{$ref: "#/components/schemas/Position"}, {type: "null"}]}
            conflict:
              type: object
              required: [is_settled, position]
              properties: {is_settled: {type: boolean}, position: {$ref: "#/components/schemas/Position"}}
            other_rule:
              description: A verdict under another tag key, or from before encryption. The caller compares `content`.
              type: object
              required: [rule, content, rejection, position, is_expired]
    KeyDirectory:
      description: This replica's unverified public encryption keys. Rely on them only if f + 1 replicas agree.
      type: object
      required: [status, version, required_since, regulator, banks]
      properties:
        status: {const: key_directory}
        version: {$ref: "#/components/schemas/Integer"}
        required_since: {type: [integer, "null"]}
        regulator: {$ref: "#/components/schemas/KeySlot"}
        banks: {type: array, items: {$ref: "#/components/schemas/KeySlot"}}
    Participants:
      description: This replica's unverified list of banks and nodes. Rely on it only if f + 1 replicas agree.
      type: object
      required: [status, banks, nodes]
      properties:
        status: {const: participants}
        banks: {type: array, items: {type: object}}
        nodes: {type: object}
    KeySlot:
      description: >-
        A regulator's `current` and `previous` are reading keys. A bank's have `tag_generation`, and `keys` with
        `reading_key` and `tag_key_digest`. Each may be null.
      type: object
      required: [current, previous, previous_expires_at]
    ReferenceRules:
      description: This replica's unverified time zone, as a POSIX rule, and the lifetimes of the key's bank.
      type: object
      required: [status, time_zone, standard_lifetime_us, instant_lifetime_us]
      properties:
        status: {const: reference_rules}
        time_zone: {type: string}
        standard_lifetime_us: {$ref: "#/components/schemas/Integer"}
        instant_lifetime_us: {$ref: "#/components/schemas/Integer"}
        unrecorded_until: {$ref: "#/components/schemas/Integer"}
    PaymentTerms:
      description: Absent for an undated payment without any of these fields.
      type: object
      properties:
        date:
          type: object
          minProperties: 1
          maxProperties: 1
          properties: {day: {type: string, format: date}, accepted_at: {$ref: "#/components/schemas/Integer"}}
        deadline: {$ref: "#/components/schemas/Integer"}
        is_rejection_final: {const: true}
        is_payee_omitted: {const: true}
        content_tag:
          type: object
          required: [rule, digest]
          properties: {rule: {$ref: "#/components/schemas/Integer"}, digest: {$ref: "#/components/schemas/Digest"}}
    NetPositions:
      type: object
      required: [status, height, positions]
      properties:
        status: {const: net_positions}
        height: {$ref: "#/components/schemas/Integer"}
        positions:
          description: >-
            Each bank's credits minus debits, as signed 128-bit numbers. Unless an admin key asks, every
            other bank's element is null.
          type: array
          items: {type: [string, "null"], pattern: "^-?[0-9]+$"}
    FeedPage:
      description: Proves that no row of the bank is missing before `next`.
      type: object
      required: [status, page, next]
      properties:
        status: {const: feed_page}
        next: {$ref: "#/components/schemas/Position"}
        page:
          type: object
          required: [previous_head, leading, blocks, trailing, head_proof, anchor, anchor_proof, is_complete]
          properties:
            previous_head: {$ref: "#/components/schemas/FeedHead"}
            leading: {$ref: "#/components/schemas/OmittedRows"}
            blocks: {type: array, items: {$ref: "#/components/schemas/FeedBlock"}}
            trailing: {$ref: "#/components/schemas/OmittedRows"}
            head_proof:
              type: object
              required: [head, salt, path]
              properties:
                head: {$ref: "#/components/schemas/FeedHead"}
                salt: {$ref: "#/components/schemas/Digest"}
                path: {type: array, items: {$ref: "#/components/schemas/Digest"}}
            anchor: {$ref: "#/components/schemas/Anchor"}
            anchor_proof: {oneOf: [{$ref: "#/components/schemas/BlockProof"}, {type: "null"}]}
            is_complete: {type: boolean}
    FeedBlock:
      type: object
      required: [height, ledger_time, rows]
      properties:
        height: {$ref: "#/components/schemas/Integer"}
        ledger_time: {$ref: "#/components/schemas/Integer"}
        rows:
          type: array
          items:
            type: object
            required: [index, entry, remittance]
            properties:
              shard_root: {type: string, description: "The shard count and the root of a version 3 request, in hexadecimal"}
              index: {$ref: "#/components/schemas/Integer"}
              entry: {$ref: "#/components/schemas/Entry"}
              remittance: {description: "As in a receipt, or null if the replica lacks it.", type: [string, object, "null"]}
    FeedHead:
      type: object
      required: [end, digest]
      properties: {end: {$ref: "#/components/schemas/Position"}, digest: {$ref: "#/components/schemas/Digest"}}
    OmittedRows:
      type: object
      required: [rows, groups]
      properties:
        rows: {type: array, items: {type: object, required: [index, leaf]}}
        groups: {type: array, items: {$ref: "#/components/schemas/Digest"}}
    BlockSummary:
      type: object
      required: [first_height, oldest_height, bank_count, feeds_root, history_root, positions_digest]
      properties:
        first_height: {$ref: "#/components/schemas/Integer"}
        oldest_height: {$ref: "#/components/schemas/Integer"}
        bank_count: {$ref: "#/components/schemas/Integer"}
        feeds_root: {$ref: "#/components/schemas/Digest"}
        history_root: {$ref: "#/components/schemas/Digest"}
        positions_digest: {$ref: "#/components/schemas/Digest"}
    Anchor:
      type: object
      required: [summary, certificate]
      properties:
        summary: {$ref: "#/components/schemas/BlockSummary"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    LatestSummary:
      allOf:
        - {$ref: "#/components/schemas/Anchor"}
        - {required: [status], properties: {status: {const: summary}}}
    BlockProof:
      type: object
      required: [height, header_digest, path, anchor]
      properties:
        height: {$ref: "#/components/schemas/Integer"}
        header_digest: {$ref: "#/components/schemas/Digest"}
        path: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        anchor: {$ref: "#/components/schemas/Anchor"}
    ProvenBlock:
      type: object
      required: [status, proof]
      properties: {status: {const: block_proof}, proof: {$ref: "#/components/schemas/BlockProof"}}
    InvalidRemittance:
      type: object
      required: [status, receipt, proof]
      properties:
        status: {const: invalid_remittance}
        receipt: {$ref: "#/components/schemas/Receipt"}
        proof:
          description: Proves that the payer signed an inconsistent encoding of the remittance.
          type: string
          pattern: "^[0-9a-f]+$"
    ClosedDay:
      type: object
      required: [status, closed_day]
      properties:
        status: {const: closed_day}
        closed_day:
          description: "`wulan verify-positions` verifies this object as it is."
          type: object
          required: [day, positions, batches, receipt]
          properties:
            day: {type: integer}
            positions: {type: array, items: {type: string, pattern: "^-?[0-9]+$"}}
            batches: {type: array, items: {type: object, required: [lane, position, digest]}}
            receipt: {$ref: "#/components/schemas/Receipt"}
            positions_proof:
              type: object
              required: [salt, summary]
              properties: {salt: {$ref: "#/components/schemas/Digest"}, summary: {$ref: "#/components/schemas/BlockSummary"}}
    StatementSummary:
      description: This replica's signed summary of a statement. Proof needs equal ones from f + 1 replicas.
      type: object
      required: [status, summary]
      properties:
        status: {const: statement_summary}
        summary:
          type: object
          required: [value, signer, signature]
          properties:
            value:
              description: A `Summary` of the wire format.
              type: object
              required: [scope, period, opening_height, closing_height, opening_balance, closing_balance,
                         row_count, rows_digest]
            signer: {type: integer}
            signature: {$ref: "#/components/schemas/Signature"}
    KeyChanges:
      description: The next certified changes of the members' keys and addresses, as `genesis.changes.json` lists them.
      type: object
      required: [status, changes]
      properties:
        status: {const: key_changes}
        changes: {type: array, items: {type: object, required: [change, record_digest, certificate]}}
    Currency:
      description: This replica's signed word on the ledger's currency, or null. Proof needs equal ones from f + 1 replicas.
      type: object
      required: [status, currency]
      properties:
        status: {const: currency}
        currency:
          type: [object, "null"]
          required: [value, signer, signature]
          properties:
            value:
              type: object
              required: [code, exponent]
              properties: {code: {type: string, pattern: "^[A-Z]{3}$"}, exponent: {type: integer, minimum: 0, maximum: 5}}
            signer: {type: integer}
            signature: {$ref: "#/components/schemas/Signature"}
    StatementProgress:
      description: Repeat the query at this replica, with these bytes as its `progress`.
      type: object
      required: [status, progress]
      properties: {status: {const: statement_progress}, progress: {type: string, pattern: "^[0-9a-f]+$"}}
    Table:
      description: Rows of this replica's terminals, accounts or caps, without a proof.
      type: object
      required: [status, rows, next]
      properties:
        status: {const: table}
        rows:
          type: array
          items:
            oneOf:
              - {type: object, required: [key, is_revoked, permissions]}
              - {type: object, required: [account, balance, is_frozen]}
              - {type: object, required: [bank, debit_cap, day, net_position]}
        next: {type: [integer, "null"], description: "The `start` of the next page, if there is one."}
    Position:
      type: object
      required: [height, index]
      properties: {height: {$ref: "#/components/schemas/Integer"}, index: {$ref: "#/components/schemas/Integer"}}
    RequestId:
      type: object
      required: [terminal, created_at]
      properties:
        terminal: {$ref: "#/components/schemas/Key"}
        created_at: {$ref: "#/components/schemas/Integer"}
        nonce: {type: string, pattern: "^[1-9][0-9]*$", description: An unsigned 64-bit number. A request of version 1 has none.}
    Rejection:
      enum: [insufficient_funds, unknown_account, not_authorized, account_frozen, invalid_amount,
             same_account, debit_cap_exceeded, conflict, expired, already_exists,
             insufficient_approvals, invalid_argument, proposal_expired, limit_reached, proof_required,
             reference_conflict, reference_table_full, amount_limit_exceeded, wrong_day,
             close_too_early, bank_suspended, superseded, too_many_key_changes, invalid_original,
             return_window_ended, return_exceeds_original, deadline_passed, payment_expired,
             payment_postdated, content_not_comparable, record_not_renewed, missing_encryption_keys,
             rules_unsupported, acceptance_required, declined, timed_out, cancelled, already_resolved,
             agent_limit_exceeded, day_has_calendar]
    Operation:
      type: object
      minProperties: 1
      maxProperties: 1
      properties:
        transfer:
          type: object
          required: [from, to, amount]
          properties:
            from: {$ref: "#/components/schemas/Account"}
            to: {$ref: "#/components/schemas/Account"}
            amount: {$ref: "#/components/schemas/Amount"}
        referenced_transfer:
          type: object
          required: [from, to, amount, reference, remittance_digest]
          properties:
            from: {$ref: "#/components/schemas/Account"}
            to: {$ref: "#/components/schemas/Account"}
            amount: {$ref: "#/components/schemas/Amount"}
            reference: {type: string, minLength: 1, maxLength: 36}
            remittance_digest: {$ref: "#/components/schemas/Digest"}
            terms: {$ref: "#/components/schemas/PaymentTerms"}
        declare_list: {type: object, required: [list_id, date, rows]}
        import_verdict: {type: object, required: [from, reference, date, rejection]}
        return:
          type: object
          required: [transfer, reason, original, header, signatures]
          properties:
            transfer: {$ref: "#/components/schemas/Operation/properties/referenced_transfer"}
            reason: {type: string, pattern: "^[A-Z0-9]{4}$"}
            original: {$ref: "#/components/schemas/Receipt/properties/proof"}
            header: {$ref: "#/components/schemas/Header"}
            signatures: {type: array, items: {type: object, required: [key, signature]}}
        recall: {type: object, required: [kind, details], description: "It moves nothing."}
        answer_reservations: {type: array, items: {type: object, required: [reservation, decline_reason]}}
        resolution:
          description: Ends a reservation. The entry has the id and the digest of the payer's request.
          type: object
          required: [reservation, reason, transfer]
          properties:
            reservation: {$ref: "#/components/schemas/Position"}
            reason: {type: [string, "null"], pattern: "^[A-Z0-9]{4}$"}
            transfer: {$ref: "#/components/schemas/Operation/properties/referenced_transfer"}
        funding: {type: object, required: [direction, account, amount, reference]}
        read_liquidity: {type: object, required: [scope]}
        event: {type: object, description: "An `Event` of the wire format, keyed by its name."}
        balance: {type: object, required: [account], properties: {account: {$ref: "#/components/schemas/Account"}}}
        bank: {type: object, description: "A `BankAction` of the wire format, keyed by its name."}
        consortium: {type: object, description: "A `proposal` and its `approvals`, as in the wire format."}
    Outcome:
      oneOf:
        - enum: [settled, applied, already_applied]
        - {type: object, required: [balance], properties: {balance: {$ref: "#/components/schemas/Amount"}}}
        - {type: object, required: [rejected], properties: {rejected: {$ref: "#/components/schemas/Rejection"}}}
        - {type: object, required: [reserved], properties: {reserved: {type: object, required: [deadline]}}}
        - {type: object, required: [already_reserved], properties: {already_reserved: {$ref: "#/components/schemas/Position"}}}
        - {type: object, required: [already_settled], properties: {already_settled: {$ref: "#/components/schemas/Position"}}}
    Entry:
      type: object
      required: [id, request_digest, operation, outcome]
      properties:
        id: {$ref: "#/components/schemas/RequestId"}
        request_digest: {$ref: "#/components/schemas/Digest"}
        operation: {$ref: "#/components/schemas/Operation"}
        outcome: {$ref: "#/components/schemas/Outcome"}
    Header:
      type: object
      required: [height, epoch, slot, protocol, parent, cut_digest, ledger_time, entry_count,
                 entries_root, summary_digest, decision_digest, ends_epoch]
      properties:
        height: {$ref: "#/components/schemas/Integer"}
        epoch: {$ref: "#/components/schemas/Integer"}
        slot: {$ref: "#/components/schemas/Integer"}
        protocol: {enum: [pbft, zyzzyva, sbft, cheapbft, prime, hotstuff2, leaderless]}
        parent: {$ref: "#/components/schemas/Digest"}
        cut_digest: {$ref: "#/components/schemas/Digest"}
        ledger_time: {$ref: "#/components/schemas/Integer"}
        entry_count: {$ref: "#/components/schemas/Integer"}
        entries_root: {$ref: "#/components/schemas/Digest"}
        summary_digest: {$ref: "#/components/schemas/Digest"}
        decision_digest: {oneOf: [{$ref: "#/components/schemas/Digest"}, {type: "null"}]}
        ends_epoch: {type: boolean}
    Receipt:
      description: "`wulan verify-receipt` and the Python package verify this object as it is."
      type: object
      required: [proof, certificate]
      properties:
        remittance:
          description: The request's remittance, as text if it is UTF-8. `request_digest` proves it.
          oneOf:
            - type: string
            - {type: object, required: [hex], properties: {hex: {type: string, pattern: "^[0-9a-f]+$"}}}
            - {type: object, required: [encrypted], properties: {encrypted: {type: string, pattern: "^ff574501[0-9a-f]*$"}}}
        proof:
          type: object
          required: [entry, index, path]
          properties:
            entry: {$ref: "#/components/schemas/Entry"}
            index: {$ref: "#/components/schemas/Integer"}
            path: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Certificate:
      type: object
      required: [header, signatures]
      properties:
        header: {$ref: "#/components/schemas/Header"}
        signatures:
          description: Pairs of a replica's index and its signature.
          type: array
          items:
            type: array
            minItems: 2
            maxItems: 2
            prefixItems: [{type: integer}, {$ref: "#/components/schemas/Signature"}]
