-- +goose Up
SET LOCAL search_path = sliceproof;

-- The bodies that may be in the bucket with no segment. period is that of their keys, and they have lost the first so many erased tenants.
CREATE TABLE drafts (body bytea PRIMARY KEY, period bigint NOT NULL, erased integer NOT NULL DEFAULT 0)
WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);
