package mergeledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// Status is the kind of a [Result].
type Status string

const (
	// Committed means applied, replicated and fsynced.
	Committed Status = "committed"
	// Refused means not applied, and is final for the ID.
	Refused Status = "refused"
	// Invalid means that nothing is stored, and the ID is still unused.
	Invalid Status = "invalid"
	// Unknown means that the operation may still commit. Resend it unchanged, or cancel its ID.
	Unknown Status = "unknown"
	// noStatus accompanies an error, which says nothing about other calls with the same ID.
	noStatus Status = ""
)

// ErrUnavailable is wrapped by the error of a read that no gateway answered before the timeout.
var ErrUnavailable = errors.New("no answer before the timeout")

// An APIError is a rejection that a retry cannot fix.
type APIError struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	Block  Block  `json:"block,omitzero"`
}

func (e *APIError) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Code, e.Detail) }

// A Block is the number of a block of the ledger.
type Block uint64

// A Result answers a submission. Only a committed sweep or settlement has an Amount.
type Result struct {
	ID           string  `json:"id,omitzero"`
	Key          string  `json:"key,omitzero"`
	Status       Status  `json:"status"`
	Block        Block   `json:"block,omitzero"`
	Replayed     bool    `json:"replayed,omitzero"`
	Reason       string  `json:"reason,omitzero"`
	Account      *uint64 `json:"account,string,omitzero"`
	Amount       *int64  `json:"amount,string,omitzero"`
	SettlementID string  `json:"settlement_id,omitzero"`
	Field        string  `json:"field,omitzero"`
	Message      string  `json:"message,omitzero"`
}

// An Account as of Block. Balance includes Held. A cap is nil if there is none, and so is its usage.
type Account struct {
	ID                 uint64  `json:"id,string"`
	Asset              uint32  `json:"asset"`
	Balance            int64   `json:"balance,string"`
	Held               uint64  `json:"held,string"`
	Available          int64   `json:"available,string"`
	Block              Block   `json:"block"`
	Reference          string  `json:"reference"`
	Floor              int64   `json:"floor,string"`
	Ceiling            int64   `json:"ceiling,string"`
	DebitsFrozen       bool    `json:"debits_frozen"`
	CreditsFrozen      bool    `json:"credits_frozen"`
	UTCOffsetSeconds   int32   `json:"utc_offset_seconds"`
	DebitCapPerBlock   *uint64 `json:"debit_cap_per_block,string"`
	CreditCapPerBlock  *uint64 `json:"credit_cap_per_block,string"`
	DebitCapPerDay     *uint64 `json:"debit_cap_per_day,string"`
	CreditCapPerDay    *uint64 `json:"credit_cap_per_day,string"`
	DebitCapPerMonth   *uint64 `json:"debit_cap_per_month,string"`
	CreditCapPerMonth  *uint64 `json:"credit_cap_per_month,string"`
	DebitedThisDay     *uint64 `json:"debited_this_day,string"`
	CreditedThisDay    *uint64 `json:"credited_this_day,string"`
	DebitedThisMonth   *uint64 `json:"debited_this_month,string"`
	CreditedThisMonth  *uint64 `json:"credited_this_month,string"`
	DebitCountPerDay   *uint32 `json:"debit_count_per_day"`
	CreditCountPerDay  *uint32 `json:"credit_count_per_day"`
	DebitCountThisDay  *uint32 `json:"debit_count_this_day"`
	CreditCountThisDay *uint32 `json:"credit_count_this_day"`
}

// A Payment is a stored operation of any Type, with its outcome. Only a lookup by ID has the State
// and Remainder of a hold. LegIndices has the index by which a settlement selects each of Legs,
// because read ranges can hide some.
type Payment struct {
	ID               string    `json:"id"`
	UUID             string    `json:"uuid,omitzero"`
	Type             string    `json:"type"`
	Status           Status    `json:"status"`
	Block            Block     `json:"block"`
	Timestamp        time.Time `json:"timestamp,omitzero"`
	Reason           string    `json:"reason,omitzero"`
	Account          *uint64   `json:"account,string,omitzero"`
	Actor            string    `json:"actor,omitzero"`
	Legs             []Leg     `json:"legs,omitzero"`
	LegIndices       []uint16  `json:"leg_indices,omitzero"`
	From             *uint64   `json:"from,string,omitzero"`
	To               *uint64   `json:"to,string,omitzero"`
	Amount           *int64    `json:"amount,string,omitzero"`
	Asset            uint32    `json:"asset,omitzero"`
	Code             uint16    `json:"code,omitzero"`
	Reference        string    `json:"reference,omitzero"`
	Memo             string    `json:"memo,omitzero"`
	Keep             *int64    `json:"keep,string,omitzero"`
	MaxAmount        *int64    `json:"max_amount,string,omitzero"`
	ExpiresInSeconds uint32    `json:"expires_in_seconds,omitzero"`
	ExpiresAt        time.Time `json:"expires_at,omitzero"`
	State            string    `json:"state,omitzero"`
	Remainder        *int64    `json:"remainder,string,omitzero"`
	Key              string    `json:"key,omitzero"`
	SettlementType   string    `json:"settlement_type,omitzero"`
	SettledPaymentID string    `json:"settled_payment_id,omitzero"`
	ReleasedAmount   *int64    `json:"released_amount,string,omitzero"`
	Limits           *Limits   `json:"limits,omitzero"`
	Lineage          string    `json:"lineage,omitzero"`
}

// UnmarshalJSON derives LegIndices from the legs, unless data has that field.
func (p *Payment) UnmarshalJSON(data []byte) error {
	type paymentFields Payment
	var reply struct {
		paymentFields
		Legs []struct {
			Leg
			Index *uint16 `json:"leg"`
		} `json:"legs"`
	}
	if err := json.Unmarshal(data, &reply); err != nil {
		return err
	}
	*p = Payment(reply.paymentFields)
	for position, leg := range reply.Legs {
		index := uint16(position)
		if leg.Index != nil {
			index = *leg.Index
		}
		p.Legs = append(p.Legs, leg.Leg)
		if len(p.LegIndices) == position {
			p.LegIndices = append(p.LegIndices, index)
		}
	}
	return nil
}

// A SettlementList has the remainder of each leg of a payment, and its settlements, oldest first.
type SettlementList struct {
	Legs        []SettledLeg `json:"legs"`
	Settlements []Payment    `json:"settlements"`
	Block       Block        `json:"block"`
}

// A SettledLeg is a leg with its Remainder. To is nil for a hold without a bound payee.
type SettledLeg struct {
	Leg       uint16  `json:"leg"`
	From      uint64  `json:"from,string"`
	To        *uint64 `json:"to,string"`
	Amount    int64   `json:"amount,string"`
	Asset     uint32  `json:"asset"`
	Payer     uint64  `json:"payer,string"`
	Remainder int64   `json:"remainder,string"`
}

// A FeedPage and the earlier ones hold every operation through Block.
type FeedPage struct {
	Operations []Payment `json:"operations"`
	NextCursor string    `json:"next_cursor"`
	Block      Block     `json:"block"`
}

// An Entry is one account's side of a committed leg. A debit's Amount is negative.
type Entry struct {
	PaymentID        string    `json:"payment_id"`
	Leg              uint16    `json:"leg"`
	Type             string    `json:"type"`
	Block            Block     `json:"block"`
	Timestamp        time.Time `json:"timestamp"`
	Amount           int64     `json:"amount,string"`
	Asset            uint32    `json:"asset"`
	Counterparty     *uint64   `json:"counterparty,string"`
	Code             uint16    `json:"code"`
	Reference        string    `json:"reference"`
	Memo             string    `json:"memo,omitzero"`
	SettlementType   string    `json:"settlement_type,omitzero"`
	SettledPaymentID string    `json:"settled_payment_id,omitzero"`
}

// An EntryPage is the last one if NextCursor is empty.
type EntryPage struct {
	Entries    []Entry `json:"entries"`
	NextCursor string  `json:"next_cursor,omitzero"`
	Block      Block   `json:"block"`
}

// A PaymentPage is the last one if NextCursor is empty.
type PaymentPage struct {
	Payments   []Payment `json:"payments"`
	NextCursor string    `json:"next_cursor,omitzero"`
	Block      Block     `json:"block"`
}

// An Asset has amounts in 10^-Scale of the unit Code.
type Asset struct {
	ID    uint32 `json:"id"`
	Code  string `json:"code"`
	Scale uint8  `json:"scale"`
}
