-- +goose Up
SET LOCAL search_path = sliceproof;

-- What readers are told of a new segment, besides its keys. A segment that a repair has appended has none.
ALTER TABLE recent_segments ADD announcement bytea;
