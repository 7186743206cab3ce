-- +goose Up
SET LOCAL search_path = sliceproof;

-- A second copy of each segment's header, without which the bucket's body could not be found.
CREATE TABLE headers (segment bigint PRIMARY KEY, header bytea NOT NULL);
