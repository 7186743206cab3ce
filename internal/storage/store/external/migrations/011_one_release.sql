-- +goose Up
SET LOCAL search_path = sliceproof;

-- Only nodes that know every field of the state can write it now.
DROP FUNCTION IF EXISTS keep_fields CASCADE;
