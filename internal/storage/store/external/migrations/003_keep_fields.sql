-- +goose Up
SET LOCAL search_path = sliceproof;

-- A gateway writes back only the fields of the state that its release knows. This keeps the others, so that upgrades can roll.
-- +goose StatementBegin
CREATE FUNCTION keep_fields() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.record := OLD.record || NEW.record;
    RETURN NEW;
END $$;
-- +goose StatementEnd

CREATE TRIGGER keep_fields BEFORE UPDATE OF record ON state FOR EACH ROW EXECUTE FUNCTION keep_fields();
