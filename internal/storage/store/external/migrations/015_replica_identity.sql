-- +goose Up
SET LOCAL search_path = sliceproof;

-- This table has no key. If the database publishes its changes, PostgreSQL would refuse to delete the rows.
ALTER TABLE tallies REPLICA IDENTITY FULL;
