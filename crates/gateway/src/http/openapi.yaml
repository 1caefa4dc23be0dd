openapi: 3.1.0
info:
  title: Wulan gateway
  version: "1"
  description: |
    Connects one bank's payment hub to the ledger. Any call may be repeated, at any gateway of the bank.
    docs/gateway.md explains the statuses and the events.
security:
  - hubCertificate: []
paths:
  /messages:
    post:
      operationId: postMessage
      summary: Carry out a message, and wait up to 25 s for its results
      requestBody:
        required: true
        description: >
          A pacs.008 or a pacs.009 of version 08 or later, a pacs.004, pacs.028, pacs.002, camt.056 or camt.029.
          It is UTF-8, may be in an envelope, and has at most 10,000 transactions and 32 MiB.
        content:
          application/xml:
            schema: { type: string }
      responses:
        "200":
          description: A pacs.002.001.10 with one TxInfAndSts for each transaction, in their order. TxSts is ACSC, ACTC, RJCT or PDNG.
          content:
            application/xml:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem" }
        "413": { $ref: "#/components/responses/Problem" }
        "429": { $ref: "#/components/responses/Retry" }
        "503": { $ref: "#/components/responses/Retry" }
  /events:
    get:
      operationId: streamEvents
      summary: Stream the bank's events in the ledger's order
      parameters:
        - name: after
          in: query
          description: The id of the last event that the hub has stored. 0:0 precedes the first block. The default is the oldest retained block.
          schema: { $ref: "#/components/schemas/Cursor" }
        - name: Last-Event-ID
          in: header
          description: Like `after`, over which it prevails.
          schema: { $ref: "#/components/schemas/Cursor" }
      responses:
        "200":
          description: Server-sent events, each with an `id`, its type as `event`, and one line of `data`, which is an Event.
          content:
            text/event-stream:
              schema: { type: string, contentMediaType: application/xml, contentSchema: { $ref: "#/components/schemas/Event" } }
        "400": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem" }
        "410": { $ref: "#/components/responses/Problem" }
        "429": { $ref: "#/components/responses/Retry" }
        "503": { $ref: "#/components/responses/Retry" }
  /liquidity:
    get:
      operationId: getLiquidity
      summary: Read the bank's verified balance, reservations and headroom
      responses:
        "200":
          description: Amounts are minor units.
          content:
            application/json:
              schema:
                type: object
                properties:
                  balance: { type: string }
                  reserved: { type: string }
                  available: { type: string }
                  day: { type: integer, description: The open business day }
                  bank:
                    type: object
                    properties:
                      net_position: { type: string }
                      debit_cap: { type: [string, "null"] }
                      headroom: { type: [string, "null"] }
                      reservation_count: { type: integer }
        "503": { $ref: "#/components/responses/Retry" }
  /health:
    get:
      operationId: getHealth
      responses:
        "200": { description: f + 1 replicas have answered in the last 15 s. }
        "503": { $ref: "#/components/responses/Retry" }
  /metrics:
    get:
      operationId: getMetrics
      responses:
        "200": { description: OpenMetrics text. }
  /openapi.yaml:
    get:
      operationId: getSpecification
      responses:
        "200": { description: This file. }
components:
  securitySchemes:
    hubCertificate: { type: mutualTLS }
  responses:
    Problem:
      description: This call had no effect. The body is an admi.002.001.01, whose RsnDesc names the cause.
      content:
        application/xml:
          schema: { type: string }
    Retry:
      description: This call had no effect. Repeat it after Retry-After seconds.
      headers:
        Retry-After:
          schema: { type: integer }
      content:
        application/xml:
          schema: { type: string }
  schemas:
    Cursor:
      type: string
      pattern: "^[0-9]+:[0-9]+(:[0-9]+)?$"
      examples: ["348:0"]
    Position:
      type: string
      pattern: "^[0-9]+:[0-9]+$"
      examples: ["348:0"]
    Event:
      description: >
        The attributes are verified against the ledger. The child, if any, is an ISO 20022 Document of one transaction.
        An alert has rule, account, threshold or percent, raised and value. A close has day and date.
      type: object
      xml: { name: Event, namespace: "urn:wulan:event:1" }
      required: [type]
      properties:
        type:
          enum: [payment, return, reservation, release, recall, recall-answer, funding, alert, close, checkpoint]
          xml: { attribute: true }
        position: { type: string, xml: { attribute: true } }
        time: { type: string, format: date-time, xml: { attribute: true } }
        from: { type: string, description: The sender's account in the ledger, xml: { attribute: true } }
        from-agent: { type: string, description: Its identifier in the present directory, xml: { attribute: true } }
        to: { type: string, xml: { attribute: true } }
        amount: { type: string, description: A decimal, xml: { attribute: true } }
        currency: { type: string, xml: { attribute: true } }
        reference: { type: string, description: The UETR or other id of the payment, xml: { attribute: true } }
        deadline: { type: string, format: date-time, xml: { attribute: true } }
        reservation: { type: string, description: The position of the reservation that has ended, xml: { attribute: true } }
        original: { type: string, description: The position of the returned payment, xml: { attribute: true } }
        original-reference: { type: string, xml: { attribute: true } }
        reason: { type: string, xml: { attribute: true } }
        content: { enum: [message, substitute, unreadable], xml: { attribute: true } }
        invalid-envelope: { type: boolean, description: The sender has encrypted the remittance wrongly, xml: { attribute: true } }
