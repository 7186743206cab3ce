-- Whatever comes from a caller is bytea, since text refuses some strings, and one such
-- string would fail all the calls that share its transaction.

-- The one row that every transaction begins by updating.
CREATE TABLE state (
    one     boolean PRIMARY KEY DEFAULT true CHECK (one),
    counter bigint NOT NULL,
    record  jsonb NOT NULL
);

-- A row for each request, kept for good.
CREATE TABLE requests (
    sequence bigint NOT NULL,           -- its place in open_requests, while it is open
    accepted bigint NOT NULL,           -- nanoseconds since 1970
    segment  bigint NOT NULL DEFAULT 0, -- 0 while it is open
    place    bigint NOT NULL DEFAULT 0, -- its row in the segment's batch
    tenant   bytea NOT NULL,
    id       bytea NOT NULL,
    header   bytea NOT NULL,
    failure  bytea NOT NULL DEFAULT '',
    PRIMARY KEY (tenant, id)
) WITH (fillfactor = 90);

CREATE TABLE open_requests (sequence bigint PRIMARY KEY, record bytea NOT NULL);

-- The keys that each of the latest segments decided, for the scheduler to follow.
CREATE TABLE recent_segments (segment bigint PRIMARY KEY, keys bytea NOT NULL);

CREATE TABLE batches (id bytea PRIMARY KEY, record bytea NOT NULL);

CREATE TABLE notes (model bytea, name bytea, data bytea NOT NULL, PRIMARY KEY (model, name));

CREATE TABLE published (name bytea, model bytea, since bigint NOT NULL, PRIMARY KEY (name, model));

CREATE TABLE active (name bytea PRIMARY KEY, model bytea NOT NULL, since bigint NOT NULL);

CREATE TABLE switches (nonce bytea PRIMARY KEY);

CREATE TABLE issued_tokens (hash bytea PRIMARY KEY, tenant bytea NOT NULL);

CREATE TABLE revoked_tokens (hash bytea PRIMARY KEY);
