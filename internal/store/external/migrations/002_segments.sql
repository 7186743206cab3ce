-- +goose Up
SET LOCAL search_path = sliceproof;

-- What the log needs of each segment, in case the bucket loses it or its marker.
CREATE TABLE segments (number bigint PRIMARY KEY, hash bytea NOT NULL, leaf bytea NOT NULL);
