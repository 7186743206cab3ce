-- +goose Up
SET LOCAL search_path = sliceproof;

-- What each segment decides for each tenant. time is in nanoseconds, and day in days, since 1970.
CREATE TABLE tallies (
    time    bigint NOT NULL,
    segment bigint NOT NULL,
    day     integer NOT NULL,
    done    integer NOT NULL,
    failed  integer NOT NULL,
    class   smallint NOT NULL,
    tenant  bytea NOT NULL,
    model   bytea NOT NULL
);

CREATE INDEX positions ON tallies (tenant, time, segment);

-- The sums of those.
CREATE TABLE usage (
    day    integer NOT NULL,
    tenant bytea NOT NULL,
    model  bytea NOT NULL,
    class  smallint NOT NULL,
    done   bigint NOT NULL,
    failed bigint NOT NULL,
    PRIMARY KEY (day, tenant, model, class)
) WITH (fillfactor = 50);

CREATE INDEX tenants_usage ON usage (tenant, day);
