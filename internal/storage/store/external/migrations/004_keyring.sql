-- +goose Up
SET LOCAL search_path = sliceproof;

CREATE TABLE keyring (one boolean PRIMARY KEY DEFAULT true CHECK (one), record bytea NOT NULL);

-- An outcome's row now says only which segment has it. The defaults leave release 0.1.0 able to finish its open requests.
ALTER TABLE outcomes ALTER batch_row SET DEFAULT 0, ALTER header SET DEFAULT '', ALTER failure SET DEFAULT '';
