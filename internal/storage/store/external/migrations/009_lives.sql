-- +goose Up
SET LOCAL search_path = sliceproof;

-- The models that have ever been retired.
CREATE TABLE lives (model bytea PRIMARY KEY, record bytea NOT NULL);
