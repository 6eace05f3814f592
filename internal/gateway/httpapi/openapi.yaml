openapi: 3.0.3
info:
  title: The .ark mirror API
  version: "1"
  description: |
    Served by every mirror. A mirror is trusted for nothing, so every answer carries its proof: base64 of the binary
    encodings in docs/protocol.md. Check those against your own copy of the genesis file. Everything else is the mirror's
    reading of them, for convenience.

    Any origin may call it. Answers are never cacheable. RDAP is served beside it, under `/rdap/`.
paths:
  /v1/names/{name}:
    get:
      operationId: lookup
      summary: Look a name up, with proof that the answer is fresh
      description: |
        A name that was never claimed is an answer too: status 200, no record, and a proof of absence. To verify, follow
        `roster_changes` from the genesis file, build the ask from *your* nonce and the hash of *your* name, and apply the
        reader's rule to `answer`.
      parameters:
        - $ref: "#/components/parameters/Name"
        - name: nonce
          in: query
          description: 16 random bytes, drawn just now. Without it the mirror draws one, and you cannot tell the answer from a replay.
          schema: { $ref: "#/components/schemas/Nonce" }
        - name: stale
          in: query
          description: Answer at once from the mirror's checkpoint, with no statements. Authentic, but not proven fresh.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The name's newest record, or its absence.
          content: { application/json: { schema: { $ref: "#/components/schemas/Lookup" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/names/{name}/history:
    get:
      operationId: history
      summary: The versions of a name
      description: The first record is the one that `lookup` proves. Each of the others is proven by the `prev` of the one before it in the list.
      parameters:
        - $ref: "#/components/parameters/Name"
        - name: nonce
          in: query
          description: As for a lookup.
          schema: { $ref: "#/components/schemas/Nonce" }
      responses:
        "200":
          description: The versions, newest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/records:
    post:
      operationId: submit
      summary: Submit a signed record
      description: |
        Submitting again is harmless. A *claim* sent this way is at the mirror's mercy, since it sees the name before any
        operator does; to claim a name that others want, use a client that sends to all the operators at once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [record]
              properties:
                record: { type: string, format: byte, description: The encoded record. }
      responses:
        "200":
          description: Saved.
          content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
        "409":
          description: Another record has that version of the name. The certificate is the winner's.
          content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/status:
    get:
      operationId: status
      summary: Every operator's account of itself, gathered at most once a second
      responses:
        "200":
          description: One entry for each seat in each shard.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/evidence:
    get:
      operationId: evidence
      summary: Evidence against operators that have lied, gathered at most once a second
      responses:
        "200":
          description: The cases that the operators hold.
          content: { application/json: { schema: { $ref: "#/components/schemas/Evidence" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/genesis:
    get:
      operationId: genesis
      summary: The mirror's copy of the genesis file
      description: |
        Whoever supplies this file chooses whom you trust. The id is a hash of all the rest of it, but `id` is only the file's
        own word: compute it afresh, as `ark genesis show` and both verifiers do, and compare that with one that you had elsewhere.
      responses:
        "200":
          description: The genesis file.
          content: { application/json: { schema: { $ref: "#/components/schemas/Genesis" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/openapi.yaml:
    get:
      operationId: openapi
      summary: This description
      responses:
        "200":
          description: This description.
          content: { application/yaml: {} }
components:
  parameters:
    Name:
      name: name
      in: path
      required: true
      description: Such as `example.ark`, `example` or `bücher.ark`.
      schema: { type: string }
  responses:
    Problem:
      description: |
        400 malformed, 404 no such path, 405 wrong method, 413 too large, 422 refused by the operators, 429 too many
        requests, 503 could not be proven now or too busy, 504 a write whose outcome is unknown (submit it again).
      content:
        application/problem+json:
          schema:
            type: object
            description: RFC 9457.
            required: [status, title, detail]
            properties:
              status: { type: integer }
              title: { type: string }
              detail: { type: string }
  schemas:
    Nonce: { type: string, pattern: "^[0-9a-fA-F]{32}$" }
    Hex32: { type: string, pattern: "^[0-9a-f]{64}$", description: A digest or a public key. }
    Seats: { type: array, items: { type: integer } }
    RosterChanges:
      type: array
      description: The certified `@roster` records since genesis, oldest first, each an encoded `Certified`.
      items: { type: string, format: byte }
    Record:
      type: object
      additionalProperties: false
      required: [encoded, name, version, digest, prev, owner, data]
      properties:
        encoded: { type: string, format: byte }
        name: { type: string }
        version: { type: integer, format: int64 }
        digest: { $ref: "#/components/schemas/Hex32" }
        prev: { $ref: "#/components/schemas/Hex32" }
        owner:
          type: object
          description: Any `threshold` of `keys`. A released name has none.
          required: [threshold, keys]
          properties:
            threshold: { type: integer }
            keys: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        data: { type: string, description: By convention zone-file text. Bytes that are not UTF-8 are replaced. }
    Lookup:
      type: object
      additionalProperties: false
      required: [name, unicode, nonce, answer, roster_changes, state, fresh, vouchers, checkpoint]
      properties:
        name: { type: string, description: The canonical name. }
        unicode: { type: string, description: The name as people write it. }
        warning: { type: string, description: Present if the name could be taken for another. }
        nonce: { $ref: "#/components/schemas/Nonce" }
        answer: { type: string, format: byte, description: "An encoded `Answer` with one item, to the ask of this nonce and this one name." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        state: { type: string, enum: [owned, released, absent] }
        fresh: { type: boolean }
        vouchers: { $ref: "#/components/schemas/Seats" }
        checkpoint: { type: integer, format: int64 }
        record: { $ref: "#/components/schemas/Record" }
    History:
      type: object
      additionalProperties: false
      required: [lookup, records]
      properties:
        lookup: { $ref: "#/components/schemas/Lookup" }
        records: { type: array, maxItems: 1000, description: The newest 1000 at most., items: { $ref: "#/components/schemas/Record" } }
    Outcome:
      type: object
      additionalProperties: false
      required: [saved, certified, roster_changes, record]
      properties:
        saved: { type: boolean }
        certified: { type: string, format: byte, description: "An encoded `Certified`, as in a certificate file." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        record: { $ref: "#/components/schemas/Record" }
    Status:
      type: object
      additionalProperties: false
      required: [registry, roster_changes, operators]
      properties:
        registry: { $ref: "#/components/schemas/Hex32" }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        operators:
          type: array
          items:
            type: object
            description: Only `checkpoint.certified` can be verified. The rest is the operator's word.
            additionalProperties: false
            required: [shard, seat, name, country, state, present, convicted]
            properties:
              shard: { type: integer }
              seat: { type: integer }
              name: { type: string }
              country: { type: string }
              state: { type: string, enum: [unreachable, starting, recovering, live, retired] }
              error: { type: string, description: Why it is unreachable. }
              round_trip_ms: { type: number }
              roster: { type: integer, format: int64 }
              incarnation: { type: integer, format: int64 }
              open_slots: { type: integer }
              present: { $ref: "#/components/schemas/Seats" }
              convicted: { $ref: "#/components/schemas/Seats" }
              checkpoint:
                type: object
                additionalProperties: false
                required: [certified, number, names, root]
                properties:
                  certified: { type: string, format: byte, description: An encoded `CertifiedCheckpoint`. }
                  number: { type: integer, format: int64 }
                  names: { type: integer, format: int64 }
                  root: { $ref: "#/components/schemas/Hex32" }
    Evidence:
      type: object
      additionalProperties: false
      required: [roster_changes, cases]
      properties:
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        cases:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [evidence, shard, seat, name, country, summary]
            properties:
              evidence: { type: string, format: byte, description: An encoded `Evidence`. }
              shard: { type: integer }
              seat: { type: integer }
              name: { type: string }
              country: { type: string }
              summary: { type: string }
    Genesis:
      type: object
      additionalProperties: false
      required: [format, id, label, rules, operators, imported, mirrors]
      properties:
        format: { type: string, enum: [ark/genesis/1] }
        id: { $ref: "#/components/schemas/Hex32" }
        label: { type: string }
        rules:
          type: object
          description: The settings that all operators share. A change of the roster can change them.
          required: [notice_ms, claim_bytes_per_s, update_bytes_per_s, burst_s]
          properties:
            notice_ms: { type: integer, description: "How long a claim waits, so that nobody who sees it can take the name." }
            claim_bytes_per_s: { type: integer }
            update_bytes_per_s: { type: integer }
            burst_s: { type: integer }
        operators:
          type: array
          items:
            type: object
            required: [name, country, key, offline_key, addrs]
            properties:
              name: { type: string }
              country: { type: string }
              key: { $ref: "#/components/schemas/Hex32" }
              offline_key: { $ref: "#/components/schemas/Hex32" }
              addrs: { type: array, items: { type: string } }
        imported: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        mirrors: { type: array, items: { type: string } }
