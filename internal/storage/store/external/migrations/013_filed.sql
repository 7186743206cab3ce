-- +goose Up
SET LOCAL search_path = sliceproof;

-- The segment that has filed a job's record, or 0. A filed job's row is only an index of the log: no backup has it, and a repair derives it again.
ALTER TABLE jobs ADD COLUMN filed bigint NOT NULL DEFAULT 0;

CREATE INDEX unfiled_jobs ON jobs (ended) WHERE filed = 0;
