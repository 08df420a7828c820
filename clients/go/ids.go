package mergeledger

import (
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"
)

const idNamespace = "\x6d\x65\x72\x67\x65\x6c\x45\x64\xa7\x65\x72\x2d\x69\x64\x73\x31"

var uuidPattern = regexp.MustCompile(`^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$`)

// GenerateID returns a new UUIDv7. The ledger checks time-ordered IDs for duplicates fastest.
func GenerateID() string {
	var suffix [10]byte
	rand.Read(suffix[:])
	return formatTimeOrderedID(time.Now().UnixMilli(), suffix)
}

// DeriveID returns the UUIDv7 of a business key, which is the same in every library.
//
// createdAt is in milliseconds since 1970. Another time is another payment, so take it from your
// stored order, and never from the clock.
func DeriveID(createdAt int64, key string) (string, error) {
	if createdAt < 1e11 || createdAt >= 1<<48 {
		return "", fmt.Errorf("createdAt must be 10^11 to 2^48 - 1 milliseconds, got %d", createdAt)
	}
	if key == "" || !utf8.ValidString(key) {
		return "", fmt.Errorf("key must be non-empty UTF-8, got %q", key)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d:%s", createdAt, key))
	return formatTimeOrderedID(createdAt, [10]byte(digest[:])), nil
}

// deriveUUID returns the UUID under which the ledger stores id. Unlike id, it is safe in a path.
func deriveUUID(id string) string {
	if uuidPattern.MatchString(id) {
		return id
	}
	digest := sha1.Sum([]byte(idNamespace + id))
	return formatUUID([16]byte(digest[:]), 5)
}

func formatTimeOrderedID(milliseconds int64, suffix [10]byte) string {
	var uuid [16]byte
	binary.BigEndian.PutUint64(uuid[:], uint64(milliseconds)<<16)
	copy(uuid[6:], suffix[:])
	return formatUUID(uuid, 7)
}

func formatUUID(uuid [16]byte, version byte) string {
	uuid[6] = uuid[6]&0x0f | version<<4
	uuid[8] = uuid[8]&0x3f | 0x80
	text := []byte("00000000-0000-0000-0000-000000000000")
	hex.Encode(text, uuid[:4])
	hex.Encode(text[9:], uuid[4:6])
	hex.Encode(text[14:], uuid[6:8])
	hex.Encode(text[19:], uuid[8:10])
	hex.Encode(text[24:], uuid[10:])
	return string(text)
}
