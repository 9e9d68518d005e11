-- The least that keeps Meridian's promises for a two-leg transfer. It keeps no index of a wallet's
-- postings, so it could not give a statement or a past balance, and writes less than Meridian does.

-- The spare room lets updates stay on their page, without touching the index.
CREATE TABLE wallets (id bigint NOT NULL, balance bigint NOT NULL CHECK (balance >= 0))
    WITH (fillfactor = 80);
INSERT INTO wallets SELECT id, 10000000000 FROM generate_series(1, :wallets) AS id;
ALTER TABLE wallets ADD PRIMARY KEY (id);

CREATE TABLE transfers (
    payer bigint,
    id bigint,
    payee bigint NOT NULL,
    amount bigint NOT NULL,
    confirmed boolean NOT NULL,
    at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (payer, id)
);

CREATE FUNCTION transfer(_id bigint, _payer bigint, _payee bigint, _amount bigint) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    earlier transfers;
BEGIN
    INSERT INTO transfers VALUES (_payer, _id, _payee, _amount, true) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        SELECT * INTO earlier FROM transfers WHERE payer = _payer AND id = _id;
        RETURN CASE
            WHEN (earlier.payee, earlier.amount) <> (_payee, _amount) THEN 'conflict'
            WHEN earlier.confirmed THEN 'confirmed'
            ELSE 'declined'
        END;
    END IF;

    -- Rows are locked from the highest id down. So there is no deadlock, and the merchant, wallet 1,
    -- is locked last and held the shortest.
    IF _payee > _payer THEN
        UPDATE wallets SET balance = balance + _amount WHERE id = _payee;
    END IF;
    UPDATE wallets SET balance = balance - _amount WHERE id = _payer AND balance >= _amount;
    IF NOT FOUND THEN
        UPDATE wallets SET balance = balance - _amount WHERE id = _payee AND _payee > _payer;
        UPDATE transfers SET confirmed = false WHERE payer = _payer AND id = _id;
        RETURN 'declined';
    END IF;
    IF _payee < _payer THEN
        UPDATE wallets SET balance = balance + _amount WHERE id = _payee;
    END IF;
    RETURN 'confirmed';
END
$$;

VACUUM (FREEZE, ANALYZE) wallets;
