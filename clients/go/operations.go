package mergeledger

import (
	"encoding/json"
	"errors"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// An Operation is one of the structs of this file. Amounts are in minor units, a Reference is a
// decimal number below 2^128, and a Memo has at most 128 bytes.
//
// Each needs an ID, or a Key if it settles a payment, of 1 to 255 bytes. Resending it is always safe.
type Operation interface {
	// getIdentity returns the type's name in the API, and either the ID or the key.
	getIdentity() (typeName, id, key string)
}

// A Leg moves Amount of Asset between two accounts.
type Leg struct {
	From   uint64 `json:"from,string"`
	To     uint64 `json:"to,string"`
	Amount int64  `json:"amount,string"`
	Asset  uint32 `json:"asset"`
}

// A Transfer applies all of 1 to 16 legs, or none.
type Transfer struct {
	ID        string `json:"id"`
	Legs      []Leg  `json:"legs"`
	Code      uint16 `json:"code,omitzero"`
	Reference string `json:"reference,omitzero"`
	Memo      string `json:"memo,omitzero"`
}

// A Mint credits one account and increases the asset's supply.
type Mint struct {
	ID        string `json:"id"`
	To        uint64 `json:"to,string"`
	Amount    int64  `json:"amount,string"`
	Asset     uint32 `json:"asset"`
	Code      uint16 `json:"code,omitzero"`
	Reference string `json:"reference,omitzero"`
	Memo      string `json:"memo,omitzero"`
}

// A Burn debits one account and decreases the asset's supply.
type Burn struct {
	ID        string `json:"id"`
	From      uint64 `json:"from,string"`
	Amount    int64  `json:"amount,string"`
	Asset     uint32 `json:"asset"`
	Code      uint16 `json:"code,omitzero"`
	Reference string `json:"reference,omitzero"`
	Memo      string `json:"memo,omitzero"`
}

// A Sweep moves the available balance above Keep, as far as MaxAmount and the accounts' limits allow.
type Sweep struct {
	ID        string `json:"id"`
	From      uint64 `json:"from,string"`
	To        uint64 `json:"to,string"`
	Asset     uint32 `json:"asset"`
	Keep      int64  `json:"keep,string,omitzero"`
	MaxAmount *int64 `json:"max_amount,string,omitzero"`
	Code      uint16 `json:"code,omitzero"`
	Reference string `json:"reference,omitzero"`
	Memo      string `json:"memo,omitzero"`
}

// A Hold reserves Amount until it is captured, voided or expires. Set either ExpiresInSeconds or
// ExpiresAt. To binds the payee.
type Hold struct {
	ID               string    `json:"id"`
	From             uint64    `json:"from,string"`
	To               *uint64   `json:"to,string,omitzero"`
	Amount           int64     `json:"amount,string"`
	Asset            uint32    `json:"asset"`
	ExpiresInSeconds uint32    `json:"expires_in_seconds,omitzero"`
	ExpiresAt        time.Time `json:"expires_at,omitzero"`
	Code             uint16    `json:"code,omitzero"`
	Reference        string    `json:"reference,omitzero"`
	Memo             string    `json:"memo,omitzero"`
}

// A Capture pays Amount of a hold, or its remainder if Amount is nil. ExtraLegs commit or fail with
// it. HoldID can also name a transfer, of which Leg selects one of several legs.
type Capture struct {
	Key              string  `json:"key"`
	HoldID           string  `json:"hold_id"`
	To               *uint64 `json:"to,string,omitzero"`
	Amount           *int64  `json:"amount,string,omitzero"`
	ReleaseRemainder bool    `json:"release_remainder,omitzero"`
	ExtraLegs        []Leg   `json:"extra_legs,omitzero"`
	Leg              *uint16 `json:"leg,omitzero"`
	Code             *uint16 `json:"code,omitzero"`
	Reference        string  `json:"reference,omitzero"`
	Memo             string  `json:"memo,omitzero"`
}

// A Void releases the remainder of a hold.
type Void struct {
	Key       string  `json:"key"`
	HoldID    string  `json:"hold_id"`
	Code      *uint16 `json:"code,omitzero"`
	Reference string  `json:"reference,omitzero"`
	Memo      string  `json:"memo,omitzero"`
}

// A Refund pays a transfer or a capture back: Amount of its only leg, the given Legs, or the
// remainder of every leg if both are nil.
type Refund struct {
	Key       string      `json:"key"`
	PaymentID string      `json:"payment_id"`
	Amount    *int64      `json:"amount,string,omitzero"`
	Legs      []RefundLeg `json:"legs,omitzero"`
	Code      *uint16     `json:"code,omitzero"`
	Reference string      `json:"reference,omitzero"`
	Memo      string      `json:"memo,omitzero"`
}

// CreateAccount creates an account with balance 0.
type CreateAccount struct {
	ID        string `json:"id"`
	Account   uint64 `json:"account,string"`
	Asset     uint32 `json:"asset"`
	Reference string `json:"reference,omitzero"`
	Limits
}

// UpdateAccount changes the limits that are set.
type UpdateAccount struct {
	ID      string `json:"id"`
	Account uint64 `json:"account,string"`
	Limits
}

// Cancel makes the outcome of ID definite: "cancelled" if it has none, and else unchanged.
type Cancel struct {
	ID string `json:"id"`
}

// A RefundLeg selects a leg by its index. A nil Amount is its remainder.
type RefundLeg struct {
	Leg    uint16 `json:"leg"`
	Amount *int64 `json:"amount,string,omitzero"`
}

// Limits of an account. A zero field keeps the default, or the present value.
type Limits struct {
	Floor             *int64 `json:"floor,string,omitzero"`
	Ceiling           *int64 `json:"ceiling,string,omitzero"`
	DebitCapPerBlock  Cap    `json:"debit_cap_per_block,omitzero"`
	CreditCapPerBlock Cap    `json:"credit_cap_per_block,omitzero"`
	DebitCapPerDay    Cap    `json:"debit_cap_per_day,omitzero"`
	CreditCapPerDay   Cap    `json:"credit_cap_per_day,omitzero"`
	DebitCapPerMonth  Cap    `json:"debit_cap_per_month,omitzero"`
	CreditCapPerMonth Cap    `json:"credit_cap_per_month,omitzero"`
	DebitCountPerDay  Cap    `json:"debit_count_per_day,omitzero"`
	CreditCountPerDay Cap    `json:"credit_count_per_day,omitzero"`
	DebitsFrozen      *bool  `json:"debits_frozen,omitzero"`
	CreditsFrozen     *bool  `json:"credits_frozen,omitzero"`
	UTCOffsetSeconds  *int32 `json:"utc_offset_seconds,omitzero"`
}

func (o Transfer) getIdentity() (_, _, _ string)      { return "transfer", o.ID, "" }
func (o Mint) getIdentity() (_, _, _ string)          { return "mint", o.ID, "" }
func (o Burn) getIdentity() (_, _, _ string)          { return "burn", o.ID, "" }
func (o Sweep) getIdentity() (_, _, _ string)         { return "sweep", o.ID, "" }
func (o Hold) getIdentity() (_, _, _ string)          { return "hold", o.ID, "" }
func (o Capture) getIdentity() (_, _, _ string)       { return "capture", "", o.Key }
func (o Void) getIdentity() (_, _, _ string)          { return "void", "", o.Key }
func (o Refund) getIdentity() (_, _, _ string)        { return "refund", "", o.Key }
func (o CreateAccount) getIdentity() (_, _, _ string) { return "create_account", o.ID, "" }
func (o UpdateAccount) getIdentity() (_, _, _ string) { return "update_account", o.ID, "" }
func (o Cancel) getIdentity() (_, _, _ string)        { return "cancel", o.ID, "" }

// A Cap limits an amount or a count. The zero Cap is unspecified.
type Cap struct{ encoded string }

// NoCap removes a cap.
var NoCap = Cap{"null"}

// NewCap returns a cap of limit, which may be 0.
func NewCap(limit uint64) Cap { return Cap{`"` + strconv.FormatUint(limit, 10) + `"`} }

// GetLimit returns the limit, and whether there is one.
func (c Cap) GetLimit() (uint64, bool) {
	limit, err := strconv.ParseUint(strings.Trim(c.encoded, `"`), 10, 64)
	return limit, err == nil
}

// MarshalJSON implements [json.Marshaler].
func (c Cap) MarshalJSON() ([]byte, error) { return []byte(c.encoded), nil }

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Cap) UnmarshalJSON(data []byte) error {
	var number json.Number
	if err := json.Unmarshal(data, &number); err != nil || number == "" {
		*c = NoCap
		return err
	}
	limit, err := strconv.ParseUint(number.String(), 10, 64)
	*c = NewCap(limit)
	return err
}

// A row is an encoded operation. It has either an id or a key.
type row struct {
	id, key, typeName string
	// fields is a JSON object, which lacks the field "type".
	fields []byte
}

func encodeRow(operation Operation) (row, error) {
	typeName, id, key := operation.getIdentity()
	fields, err := json.Marshal(operation)
	// Marshal replaces invalid UTF-8 with U+FFFD, which would map different IDs to one.
	if hasInvalidString(reflect.ValueOf(operation)) {
		err = errors.New("a string of the operation is not valid UTF-8")
	}
	return row{id, key, typeName, fields}, err
}

func hasInvalidString(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer, reflect.Interface:
		return hasInvalidString(value.Elem())
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanInterface() && hasInvalidString(field) {
				return true
			}
		}
	}
	return false
}

func (r row) createResult(status Status, cause error) Result {
	return Result{ID: r.id, Key: r.key, Status: status, Message: cause.Error()}
}
