-- +goose Up
SET LOCAL search_path = sliceproof;

-- Whatever comes from a caller is bytea, since text refuses some strings, and one such
-- string would fail all the calls that share its transaction.

-- The one row that every transaction begins by updating.
CREATE TABLE state (
    one     boolean PRIMARY KEY DEFAULT true CHECK (one),
    counter bigint NOT NULL,
    record  jsonb NOT NULL
);

-- A request is in exactly one of these two tables.
CREATE TABLE open_requests (
    sequence bigint PRIMARY KEY,
    accepted bigint NOT NULL, -- nanoseconds since 1970
    tenant   bytea NOT NULL,
    id       bytea NOT NULL,
    header   bytea NOT NULL,  -- without the key
    record   bytea NOT NULL,  -- the whole request, with its input
    UNIQUE (tenant, id)
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);

-- This is the only large table. Its rows never change, so it leaves vacuum nothing to reclaim.
CREATE TABLE outcomes (
    segment   bigint NOT NULL,
    batch_row integer NOT NULL,
    tenant    bytea NOT NULL,
    id        bytea NOT NULL,
    header    bytea NOT NULL,
    failure   bytea NOT NULL,
    PRIMARY KEY (tenant, id)
);

-- The keys that each of the latest segments decided, for the scheduler to follow.
CREATE TABLE recent_segments (segment bigint PRIMARY KEY, keys bytea NOT NULL);

CREATE TABLE batches (id bytea PRIMARY KEY, record bytea NOT NULL);

CREATE TABLE cached_values (model bytea, name bytea, data bytea NOT NULL, PRIMARY KEY (model, name));

CREATE TABLE published (name bytea, model bytea, since bigint NOT NULL, PRIMARY KEY (name, model));

CREATE TABLE active (name bytea PRIMARY KEY, model bytea NOT NULL, since bigint NOT NULL);

CREATE TABLE switches (id bytea PRIMARY KEY);

CREATE TABLE tokens (one boolean PRIMARY KEY DEFAULT true CHECK (one), record bytea NOT NULL);
