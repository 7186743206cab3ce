-- +goose Up
SET LOCAL search_path = sliceproof;

-- A name's own target latency, in nanoseconds, or 0 for the cluster's.
ALTER TABLE active ADD COLUMN target bigint NOT NULL DEFAULT 0;
