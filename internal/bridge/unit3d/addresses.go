package unit3d

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/netip"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// AddressSources implements bridge.Site. The table sessions has rows only if the site's SESSION_DRIVER is database.
// A member types its seedboxes in, and the site encrypts their addresses.
func (s *Site) AddressSources() []bridge.AddressSource {
	return []bridge.AddressSource{
		{Table: "sessions", Member: "user_id", Address: "ip_address", Order: "last_activity", Parse: bridge.ParseAddr},
		{Table: "seedboxes", Member: "user_id", Address: "ip", Order: "id", Parse: s.parseSeedbox},
	}
}

func (s *Site) parseSeedbox(text string) netip.Addr {
	if addr := bridge.ParseAddr(text); addr.IsValid() {
		return addr
	}
	plain, opened := s.AppKey.open(text)
	if !opened {
		s.WarnOnce("seedboxes", "some declared seedboxes cannot be read, so their cheats are left to staff; give the site's APP_KEY as --app-key")
	}
	return bridge.ParseAddr(plain)
}

// AppKey is the site's APP_KEY, or empty.
type AppKey []byte

// ParseAppKey reads the key as the site's file .env has it.
func ParseAppKey(text string) (key AppKey, err error) {
	key = AppKey(text)
	if encoded, isEncoded := strings.CutPrefix(text, "base64:"); isEncoded {
		key, err = base64.StdEncoding.DecodeString(encoded)
	}
	if text != "" && (err != nil || len(key) != 32) {
		return nil, errors.New("must be the site's APP_KEY, which is base64: and 44 more characters")
	}
	return key, nil
}

// open decrypts a string as Laravel's Crypt::decrypt does with the cipher AES-256-CBC.
func (key AppKey) open(payload string) (text string, opened bool) {
	var sealed struct {
		IV    string `json:"iv"`
		Value string `json:"value"`
		MAC   string `json:"mac"`
	}
	envelope, _ := base64.StdEncoding.DecodeString(payload) // a failure shows in the JSON
	block, err := aes.NewCipher(key)
	if err != nil || json.Unmarshal(envelope, &sealed) != nil {
		return "", false
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(sealed.IV + sealed.Value))
	iv, _ := base64.StdEncoding.DecodeString(sealed.IV) // a failure shows in the lengths
	value, _ := base64.StdEncoding.DecodeString(sealed.Value)
	whole := len(iv) == aes.BlockSize && len(value)%aes.BlockSize == 0
	if !whole || !hmac.Equal([]byte(hex.EncodeToString(mac.Sum(nil))), []byte(sealed.MAC)) {
		return "", false
	}
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(value, value)
	// PHP serializes a string as s:9:"192.0.2.1"; and the padding follows that.
	_, value, _ = bytes.Cut(value, []byte(`"`))
	value, _, opened = bytes.Cut(value, []byte(`";`))
	return string(value), opened
}
