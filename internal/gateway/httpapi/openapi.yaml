openapi: 3.0.3
info:
  title: The .ark mirror API
  version: "4"
  description: |
    Served by every mirror. A mirror is trusted for nothing, so every answer carries its proof: base64 of the binary
    encodings in docs/protocol.md. Check those against your own copy of the genesis file. Everything else is the mirror's
    reading of them, for convenience. This describes version 4 of the protocol; `/v1/` names the shape of the paths.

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

        This mirror sees the name, and could claim it first. Without a `nonce` it shows the operators only a name that has
        been claimed, and the `answer` for any other has no statements. With a `nonce` or `stale` they see its hash. To find
        out whether a name is free and show it to nobody, use `/v1/leaves` with `/v1/horizons`, as the libraries do.
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Roster"
        - $ref: "#/components/parameters/Checkpoint"
        - name: nonce
          in: query
          description: 16 random bytes, drawn just now. Without it the mirror draws one, and you cannot tell the answer from a replay.
          schema: { $ref: "#/components/schemas/Nonce" }
        - name: stale
          in: query
          description: Answer from the newest checkpoint at hand, with no statements. Authentic, but not proven fresh. A server that has just started, or is catching up, gives no answer.
          schema: { type: boolean, default: false }
        - name: packed
          in: query
          description: Send only the proof, without all that you can work out. See "Packed answers" in docs/protocol.md.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The name's newest record, or its absence.
          content: { application/json: { schema: { oneOf: [{ $ref: "#/components/schemas/Lookup" }, { $ref: "#/components/schemas/PackedLookup" }] } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/names/{name}/history:
    get:
      operationId: history
      summary: The versions of a name
      description: |
        The first record is the one that `lookup` proves. Each of the others is proven by the `prev` of the one before it in
        the list. A page ends at 100 versions or about 128 KiB, and `older` leads to the next.
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Roster"
        - $ref: "#/components/parameters/Checkpoint"
        - name: nonce
          in: query
          description: As for a lookup.
          schema: { $ref: "#/components/schemas/Nonce" }
      responses:
        "200":
          description: The versions, newest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/names/{name}/history/{version}/{digest}:
    get:
      operationId: olderHistory
      summary: A later page of a name's history
      description: The first record has that digest, which is the `prev` of the last on the page before.
      parameters:
        - $ref: "#/components/parameters/Name"
        - { name: version, in: path, required: true, schema: { type: integer, format: int64, minimum: 1 } }
        - { name: digest, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
      responses:
        "200":
          description: The versions, newest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [records]
                properties:
                  records: { $ref: "#/components/schemas/Records" }
                  older: { $ref: "#/components/schemas/Older" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/names/{name}/records:
    get:
      operationId: records
      summary: The DNS records that a name serves, with those that it includes
      description: |
        The name, and the one in its `$INCLUDE` line, are looked up fresh and merged as a DNS gateway does it. The status is 404
        if the name has no owner, and 503 if either cannot be proven.

        This answer carries no proof. To check it, look both names up, and read the included one's history back to `since`.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The records.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, version, records]
                properties:
                  name: { type: string }
                  version: { type: integer, format: int64 }
                  records:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [host, ttl, type, value]
                      properties:
                        host: { type: string, description: "Absolute, and in lower case." }
                        ttl: { type: integer }
                        type: { type: string }
                        value: { type: string, description: As in a zone file. }
                  include:
                    type: object
                    description: The name's `$INCLUDE` line, if it has one.
                    additionalProperties: false
                    required: [name, since, version, in_force]
                    properties:
                      name: { type: string }
                      since: { type: integer, format: int64, description: The version in the line. }
                      version: { type: integer, format: int64, description: "The included name's newest, or 0." }
                      in_force: { type: boolean, description: "The included name has that version, and has not been released since." }
                      left_out: { type: array, items: { type: string }, description: Why some of the included text is not served. }
                  lapsed:
                    type: array
                    items: { type: string }
                    description: Name servers that are left out, because the .ark name that they lie in has been released since they were written.
        default: { $ref: "#/components/responses/Problem" }
  /v1/keys/{key}/names:
    get:
      operationId: namesOfKey
      summary: The names whose owner includes a key
      description: |
        A key has two lists: the names that it has signed a version of since it became an owner, and those that it was merely
        given, which anybody can do. A page takes 100 names from the mirror's index, and shows those that a fresh lookup bears
        out. So a page may be short, or empty, and still have a `next`.

        This answer carries no proof. Look each name up with a nonce of your own, and check that its owner includes the key.
        Nothing proves that a list is whole: a mirror can leave a name out, and lists a new one a few seconds late. To be
        surer, ask several. The status is 503 while the index is being built or the mirror is not up to date, and 501 if the server has none.
      parameters:
        - { name: key, in: path, required: true, schema: { $ref: "#/components/schemas/Key" } }
        - name: given
          in: query
          description: List the names that the key has not signed for, in place of those that it has.
          schema: { type: boolean, default: false }
        - name: after
          in: query
          description: Begin after this name.
          schema: { type: string }
      responses:
        "200":
          description: A page of names, in the order of their bytes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [names]
                properties:
                  names:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, version, signed]
                      properties:
                        name: { type: string }
                        version: { type: integer, format: int64 }
                        signed: { type: boolean, description: Whether the mirror has found the key's signature in the name's versions. }
                  next: { type: string, description: The path of the next page. The last page has none. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/changes:
    get:
      operationId: changes
      summary: The feed of all changes
      description: |
        Returns the records that come next in the ledger, up to about a megabyte from each shard. From one page to the next every
        version of every name comes once, and a name's versions come in order. The mirror has checked them against certified
        checkpoints, but sends no proof, so use a mirror of your own. A cursor holds at every mirror.

        The status is 410 if the ledger does not begin with what the cursor has passed, as after a rescue. Begin again then.
      parameters:
        - name: after
          in: query
          description: The `cursor` of the page before, or `now` to skip the past. Without it the feed begins at the first write.
          schema: { type: string }
      responses:
        "200":
          description: A page of the feed.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [records, cursor, caught_up]
                properties:
                  records: { type: array, items: { $ref: "#/components/schemas/Record" } }
                  cursor: { type: string }
                  caught_up: { type: boolean, description: Whether this page ends the ledger. If so wait a second or more before the next. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/names/{name}/dates/{version}:
    get:
      operationId: dates
      summary: Say when a version and the 255 before it were certified
      description: |
        The mirror checks each date against the ledger's page, but sends no proof, and leaves out the older ones if that
        takes over 2 s. A version has none if it was imported, carried over by a rescue
        or certified before the registry kept time, and none for about its first second.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - { name: version, in: path, required: true, schema: { type: integer, format: int64, minimum: 1 } }
      responses:
        "200":
          description: The operators' agreed time, by version.
          content:
            application/json:
              schema:
                type: object
                required: [certified_at]
                properties:
                  certified_at: { type: object, additionalProperties: { type: string, format: date-time } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/claims:
    post:
      operationId: claim
      summary: Give a sealed claim to one seat
      description: |
        Seal the claim yourself, as "Sealing" in docs/protocol.md says. The mirror cannot read it, so any one mirror is safe
        to use. Do not look the name up until you have an outcome.

        Nor can the mirror tell whether the seat's reply answers your claim. Verify `certified`, and check that it is of your
        name, at your claim's version or a later one. If it is not, or the seat refuses or is slow, post the same envelope
        for another `seat`: five in all, 120 ms apart, before you pause and go on.
        A refusal is one seat's word, and any seat that has had the envelope can still have it certified.

        During draws, reach five seats at pauses of 250 ms, and allow 1.5 s more for each of the rules' `draw_checkpoints`.

        A later version does not mean that you have lost, since operators put a claim after its name's release.
        "What a client does" in docs/protocol.md says how to know your record from an older one.

        In a browser, send the JSON as `text/plain`, which spares a preflight.
      parameters:
        - $ref: "#/components/parameters/Roster"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [envelope]
              properties:
                envelope: { type: string, format: byte, description: The sealed claim. }
                shard: { type: integer, minimum: 0, default: 0, description: That of the name. }
                seat: { type: integer, minimum: 0, description: "By default the mirror's own if it is certified, and otherwise its nearest." }
                holders: { $ref: "#/components/schemas/Holders" }
                patient: { $ref: "#/components/schemas/Patient" }
      responses:
        "200":
          description: The seat's outcome. The record may be yours, a rival's, or a later version of the name.
          content: { application/json: { schema: { $ref: "#/components/schemas/ClaimOutcome" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/records:
    post:
      operationId: update
      summary: Save a signed record that is not a claim
      description: |
        The mirror does all that a native client does, and turns to further seats if the first is slow. Submitting again is
        harmless. A claim is refused, that of a released name too, since posting it here has shown it to the mirror: use `/v1/claims`.
        If the name has moved on by more than 256 versions, the status is 504, and the name's history shows the outcome.
      parameters:
        - $ref: "#/components/parameters/Roster"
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
                seat:
                  type: integer
                  description: |
                    The seat that has certified this mirror. The record then goes to that seat alone, and a refusal is only
                    its word. This is for a caller that turns to other seats' mirrors itself.
                holders: { $ref: "#/components/schemas/Holders" }
                patient: { $ref: "#/components/schemas/Patient" }
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        "409": { $ref: "#/components/responses/Lost" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/advice:
    post:
      operationId: advise
      summary: Check a name's data before you sign it
      description: This is only the mirror's word. It shows the mirror the name, so do not ask about one that you have yet to claim.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, data]
              properties:
                name: { type: string }
                data: { type: string, description: Zone-file text of at most 4 KiB. }
                before: { type: string, description: The data that the text is to replace. Give it to be sent `mended` and to have the owners of new name servers looked up. }
      responses:
        "200":
          description: What `ark set` would say of the data.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [warnings]
                properties:
                  error: { type: string, description: Present if a DNS gateway could not serve all of it. }
                  warnings: { type: array, items: { type: string }, description: "Likely slips, such as a missing final dot." }
                  mended: { type: string, description: "What `ark set` would sign in place of the text, if that differs. The other members are about the text as it was sent. Check it before you sign it." }
        default: { $ref: "#/components/responses/Problem" }
  /v1/mirrors:
    get:
      operationId: mirrors
      summary: The certified mirrors that are running, gathered at most once a second
      description: |
        They are other ways to the seats, should this mirror fail you. A lying mirror could list five of its own, so check
        each `warrant` against the roster that follows from your genesis file, and take `seat` and `url` from the warrant.
      parameters:
        - $ref: "#/components/parameters/Roster"
      responses:
        "200":
          description: The mirrors, by seat.
          content: { application/json: { schema: { $ref: "#/components/schemas/Mirrors" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/checkpoints/{shard}:
    get:
      operationId: checkpoint
      summary: A certified checkpoint of the last few seconds
      description: |
        If it verifies for the shard, is certified under the newest roster that you know, and has a time within 30 s of your clock,
        you may seal a claim for that roster at once. Otherwise prove the roster by looking up a random name of the shard.
      parameters:
        - { name: shard, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/Roster"
      responses:
        "200":
          description: The checkpoint.
          content: { application/json: { schema: { $ref: "#/components/schemas/LatestCheckpoint" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lookups:
    post:
      operationId: lookupBatch
      summary: The newest records of up to 1,000 names
      description: |
        This shows the names to the mirror. Either every name is answered, or none is. A caller who is over its budget is made to wait.
      parameters:
        - $ref: "#/components/parameters/Roster"
        - { name: nonce, in: query, description: "16 random bytes, drawn just now.", schema: { $ref: "#/components/schemas/Nonce" } }
        - { name: packed, in: query, description: "Send only the proofs, and no `results`.", schema: { type: boolean, default: false } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names]
              properties:
                names: { type: array, maxItems: 1000, items: { type: string } }
      responses:
        "200":
          description: A fresh answer for each name.
          content: { application/json: { schema: { $ref: "#/components/schemas/Batch" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/horizons/{shard}:
    get:
      operationId: horizon
      summary: A checkpoint that is proven to hold every name that has been claimed
      description: |
        With `/v1/leaves`, this proves that a name is free and shows it to nobody: see "Lookups that name nothing" in docs/protocol.md.
        While claims are being made, it waits about a second for the next checkpoint.
      parameters:
        - { name: shard, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/Roster"
        - { name: nonce, in: query, description: "16 random bytes, drawn just now.", schema: { $ref: "#/components/schemas/Nonce" } }
      responses:
        "200":
          description: The answer for the horizon.
          content: { application/json: { schema: { $ref: "#/components/schemas/Horizon" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/leaves/{shard}:
    get:
      operationId: leaves
      summary: Every name in a branch of the tree, by its hash
      parameters:
        - { name: shard, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/Roster"
        - { name: branch, in: query, description: "An encoded `Branch`, in hexadecimal. It may be repeated. Without it you get only the checkpoint, which says how many names there are.", schema: { type: array, maxItems: 64, items: { type: string } } }
        - { name: from, in: query, description: The least number that the checkpoint may have., schema: { type: integer, format: int64, minimum: 0 } }
      responses:
        "200":
          description: The first branches, and at least one. Of a branch with more than 4,096 names it has the first part.
          content: { application/json: { schema: { $ref: "#/components/schemas/Leaves" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/status:
    get:
      operationId: status
      parameters:
        - $ref: "#/components/parameters/Roster"
      summary: Every operator's account of itself, gathered at most once a second
      responses:
        "200":
          description: One entry for each seat in each shard.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/evidence:
    get:
      operationId: evidence
      parameters:
        - $ref: "#/components/parameters/Roster"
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
    Roster:
      name: roster
      in: query
      description: |
        The version of the roster that you have. If there are later ones, `roster_changes` holds those and the one that they follow.
        In your first request to a server, name only what came with your genesis file, since the rest may be a forged branch.
      schema: { type: integer, format: int64, minimum: 0 }
    Checkpoint:
      name: checkpoint
      in: query
      description: |
        The number of a checkpoint of the name's shard that you have kept from an answer under that `roster`. If this answer
        rests on the same one, it is left out: put your bytes back into `answer` at `checkpoint_at`, and verify as ever.
      schema: { type: integer, format: int64, minimum: 0 }
  responses:
    Saved:
      description: Saved.
      content: { application/json: { schema: { $ref: "#/components/schemas/UpdateOutcome" } } }
    Lost:
      description: Another record has that version of the name. The certificate is the winner's.
      content: { application/json: { schema: { $ref: "#/components/schemas/UpdateOutcome" } } }
    Problem:
      description: |
        400 malformed, 402 that seat has no allowance left for a claim (try another), 403 the registry has not opened for claims,
        404 no such path, 405 wrong method, 412 sealed for an older roster (follow `roster_changes`, and seal
        again), 413 too large, 422 refused by the operators, 429 too many requests, 503 could not be proven now or too busy,
        504 a write whose outcome is unknown (submit it again). With 429 and 503, `Retry-After` says when to return.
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
              roster_changes: { $ref: "#/components/schemas/RosterChanges" }
  schemas:
    Holders:
      type: array
      items: { type: integer, minimum: 0 }
      description: The other seats that have this write and have not replied. A seat leaves it to those for a moment, so that it is carried only once.
    Patient:
      type: boolean
      default: false
      description: The write may wait for up to 10 s at a busy seat, in place of being refused at once. Only the mirror's own seat is told.
    Nonce: { type: string, pattern: "^[0-9a-fA-F]{32}$" }
    Hex32: { type: string, pattern: "^[0-9a-f]{64}$", description: "A digest, or an operator's key as the genesis file has it." }
    Key: { type: string, pattern: "^ark1[a-z2-7]{64}$", description: "An owner's key, with its checksum. docs/protocol.md says how to check that." }
    Seats: { type: array, items: { type: integer } }
    RosterChanges:
      type: array
      description: The certified `@roster` records since genesis, or since `roster`, oldest first, each an encoded `Certified`.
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
            keys: { type: array, items: { $ref: "#/components/schemas/Key" } }
        data: { type: string, description: By convention zone-file text. Bytes that are not UTF-8 are replaced. }
        request: { type: string, description: "The id of the request that made this version, in 16 hexadecimal digits. Format 1 has none." }
        tenure: { type: string, description: "32 hexadecimal digits, which stay the same from a claim until the name is released." }
        memo: { type: string, description: "What the program that keeps the name has noted, such as a registrar's locks." }
    Lookup:
      type: object
      additionalProperties: false
      required: [name, unicode, nonce, answer, checkpoint_at, checkpoint_length, roster_changes, state, fresh, vouchers, checkpoint]
      properties:
        name: { type: string, description: The canonical name. }
        unicode: { type: string, description: The name as people write it. }
        warning: { type: string, description: Present if the name could be taken for another. }
        nonce: { $ref: "#/components/schemas/Nonce" }
        answer: { type: string, format: byte, description: "An encoded `Answer` with one item, to the ask of this nonce and this one name." }
        checkpoint_at: { type: integer, description: "Where in `answer` the checkpoint begins, in bytes." }
        checkpoint_length: { type: integer, description: "How many bytes it has there: 0 if it is left out." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        state: { type: string, enum: [owned, released, absent] }
        fresh: { type: boolean }
        as_of: { type: string, format: date-time, description: "Only if not fresh: when the server last knew its checkpoint to be up to date, if it knows. Nothing proves it." }
        vouchers: { $ref: "#/components/schemas/Seats" }
        checkpoint: { type: integer, format: int64 }
        record: { $ref: "#/components/schemas/Record" }
    History:
      type: object
      additionalProperties: false
      required: [lookup, records]
      properties:
        lookup: { $ref: "#/components/schemas/Lookup" }
        records: { $ref: "#/components/schemas/Records" }
        older: { $ref: "#/components/schemas/Older" }
    Records: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/Record" } }
    Older: { type: string, description: The path of the next page. The last page has none. }
    PackedLookup:
      type: object
      additionalProperties: false
      required: [packed, roster_changes]
      properties:
        packed: { type: string, format: byte, description: "An encoded `Packed`." }
        checkpoint: { type: string, format: byte, description: "An encoded `CertifiedCheckpoint`, unless you have named it." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
    Batch:
      type: object
      additionalProperties: false
      required: [answers, nonce, roster_changes]
      properties:
        results:
          type: array
          description: The mirror's word for each name, in the order of the request.
          items:
            type: object
            required: [name, state]
            properties:
              name: { type: string }
              state: { type: string, enum: [absent, owned, released] }
              record: { $ref: "#/components/schemas/Record" }
        answers:
          type: array
          description: The proofs. Check that each of your names has an item in one of them.
          items:
            type: object
            required: [asked, checkpoint, packed]
            properties:
              asked:
                type: array
                description: Places in your list, from 0. The ask is your own nonce, and the hashes of those names in this order. A repeated name has its first place.
                items: { type: integer }
              checkpoint: { type: string, format: byte, description: An encoded `CertifiedCheckpoint`. }
              packed: { type: string, format: byte, description: An encoded `Packed`. }
        nonce: { $ref: "#/components/schemas/Nonce" }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
    Horizon:
      type: object
      additionalProperties: false
      required: [answer, roster_changes]
      properties:
        answer: { type: string, format: byte, description: "An encoded `Answer` with one item." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
    Leaves:
      type: object
      additionalProperties: false
      required: [checkpoint, roster_changes]
      properties:
        checkpoint: { type: string, format: byte, description: "An encoded `CertifiedCheckpoint`." }
        subtrees: { type: array, items: { type: string, format: byte }, description: "An encoded `Subtree` for each of the first branches." }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
    LatestCheckpoint:
      type: object
      additionalProperties: false
      required: [checkpoint, roster_changes]
      properties:
        checkpoint: { type: string, format: byte, description: An encoded `CertifiedCheckpoint`. }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
    Mirrors:
      type: object
      additionalProperties: false
      required: [mirrors, roster_changes]
      properties:
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        mirrors:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [warrant, seat, addr, url, expires]
            properties:
              warrant: { type: string, format: byte, description: "An encoded `Warrant`, of which the rest is a reading." }
              seat: { type: integer }
              addr: { type: string, description: For native clients; may be empty. }
              url: { type: string, description: Of this API; may be empty. }
              expires: { type: integer, format: int64, description: In seconds since 1970. }
    Certified: { type: string, format: byte, description: "An encoded `Certified`, as in a certificate file." }
    Bundled:
      type: boolean
      description: The seat's word that it sent your write to its peers itself, and did not merely pass on the outcome.
    ClaimOutcome:
      type: object
      additionalProperties: false
      required: [seat, certified, bundled, roster_changes, record]
      properties:
        seat: { type: integer, description: The seat that replied. }
        loss:
          type: string
          description: >-
            A Loss of the protocol, in base64. It proves that the record was the name's newest after the envelope had been sealed,
            and so spares a claimant who has lost the lookup. It may be missing.
        certified: { $ref: "#/components/schemas/Certified" }
        bundled: { $ref: "#/components/schemas/Bundled" }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        record: { $ref: "#/components/schemas/Record" }
    UpdateOutcome:
      type: object
      additionalProperties: false
      required: [saved, certified, bundled, roster_changes, record]
      properties:
        saved: { type: boolean }
        certified: { $ref: "#/components/schemas/Certified" }
        bundled: { $ref: "#/components/schemas/Bundled" }
        roster_changes: { $ref: "#/components/schemas/RosterChanges" }
        record: { $ref: "#/components/schemas/Record" }
    Status:
      type: object
      additionalProperties: false
      required: [registry, rules, roster_changes, operators]
      properties:
        rules: { $ref: "#/components/schemas/Rules" }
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
              state: { type: string, enum: [unreachable, starting, recovering, live, cut off, retired], description: "An operator is `cut off` if it hears from no quorum although a quorum is live." }
              error: { type: string, description: Why it is unreachable. }
              round_trip_ms: { type: number }
              roster: { type: integer, format: int64 }
              epoch: { type: integer, format: int64, description: The number of the checkpoint at which it began. }
              view: { type: integer, format: int64 }
              leader: { type: integer, description: The seat that leads that view. }
              height: { type: integer, format: int64, description: Of the last block that is decided. }
              waiting: { type: integer, description: Writes that it has taken and not answered. }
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
    Rules:
      type: object
      description: The settings that all operators share. A change of the roster can change them.
      required: [claim_bytes_per_s, update_bytes_per_s, rejoin_checkpoints, unicode]
      properties:
        claim_bytes_per_s: { type: integer }
        update_bytes_per_s: { type: integer }
        rejoin_checkpoints: { type: integer }
        unicode: { type: string, description: "The version of the tables by which international names are judged. In a genesis file of revision 2, `+2` follows it." }
        revision: { type: integer, description: The rules by which operators judge writes. A genesis file leaves it out below 3. }
        opens_at: { type: integer, description: "No claim is taken before this time, in seconds since 1970. Like the next four, it is left out if there is no such rule." }
        draw_until: { type: integer, description: Until this time a lot decides among the claims of each window. }
        draw_checkpoints: { type: integer, description: The length of a window. }
        claims_per_day: { type: integer, description: The rate at which each seat's allowance in each shard fills. }
        claims_burst: { type: integer, description: The most that an allowance holds. }
    Genesis:
      type: object
      additionalProperties: false
      required: [format, id, label, rules, operators, imported, mirrors]
      properties:
        format: { type: string, enum: [ark/genesis/2] }
        id: { $ref: "#/components/schemas/Hex32" }
        label: { type: string }
        rules: { $ref: "#/components/schemas/Rules" }
        operators:
          type: array
          items:
            type: object
            required: [name, country, key, sealing_key, offline_key, addrs]
            properties:
              name: { type: string }
              country: { type: string }
              key: { $ref: "#/components/schemas/Hex32" }
              sealing_key: { $ref: "#/components/schemas/Hex32" }
              offline_key: { $ref: "#/components/schemas/Hex32" }
              addrs: { type: array, items: { type: string } }
              relays: { type: array, items: { type: string } }
        imported: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        mirrors: { type: array, items: { type: string } }
