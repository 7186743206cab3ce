-- +goose Up
SET LOCAL search_path = sliceproof;

-- Jobs on their way in. bytes is the size of the pieces, here and in the next table.
CREATE TABLE uploads (number bigint PRIMARY KEY, tenant bytea NOT NULL, bytes bigint NOT NULL, record bytea NOT NULL);

CREATE TABLE jobs (
    tenant   bytea NOT NULL,
    id       bytea NOT NULL,
    number   bigint NOT NULL,
    revision bigint NOT NULL, -- the state's count of Jobs at its last change
    open     boolean NOT NULL,
    bytes    bigint NOT NULL,
    record   bytea NOT NULL,
    PRIMARY KEY (tenant, id),
    UNIQUE (tenant, number)
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);

CREATE INDEX open_jobs ON jobs (tenant) WHERE open;
