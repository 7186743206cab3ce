-- +goose Up
SET LOCAL search_path = sliceproof;

-- The processor time of the results, in nanoseconds. Earlier segments recorded none.
ALTER TABLE tallies ADD COLUMN cost bigint NOT NULL DEFAULT 0;
ALTER TABLE usage ADD COLUMN cost bigint NOT NULL DEFAULT 0;
