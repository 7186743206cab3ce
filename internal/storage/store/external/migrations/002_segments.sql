-- +goose Up
SET LOCAL search_path = sliceproof;

-- What the log needs of each segment, in case the bucket loses it or its marker.
CREATE TABLE segments (number bigint PRIMARY KEY, hash bytea NOT NULL, leaf bytea NOT NULL);

-- Setting this gives a transaction something to replicate, and takes no lock that another would wait for.
CREATE SEQUENCE flushes;
