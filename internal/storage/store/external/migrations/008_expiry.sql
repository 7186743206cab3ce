-- +goose Up
SET LOCAL search_path = sliceproof;

-- The segment of a job's last line, or 0 while it is open. The row is deleted when that expires.
ALTER TABLE jobs ADD COLUMN ended bigint NOT NULL DEFAULT 0;

CREATE INDEX ended_jobs ON jobs (ended) WHERE ended > 0;
