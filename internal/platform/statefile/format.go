package statefile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// A file is one JSON object: the version, the members of the value, and the CRC-32 of all preceding bytes.
//
//	{"stateVersion":1,"epoch":"0x7","stateChecksum":"01234567"}
//
// So an object keeps its shape for other readers. Any other value becomes the member stateValue. A file with neither
// the first nor the last member is the bare JSON value that arbiter 1 to 4 wrote, and has version 1.
const (
	versionPrefix  = `{"stateVersion":`
	valuePrefix    = `"stateValue":`
	checksumPrefix = `,"stateChecksum":`
)

func appendChecksum(body []byte) []byte {
	return fmt.Appendf(body, `%s"%08x"}`, checksumPrefix, crc32.ChecksumIEEE(body))
}

func wrapJSON(value []byte, version int) []byte {
	members := append([]byte(valuePrefix), value...)
	if bytes.HasPrefix(value, []byte(`{"`)) {
		members = value[1 : len(value)-1]
	}
	return appendChecksum(fmt.Appendf(nil, "%s%d,%s", versionPrefix, version, members))
}

// UnwrapJSON verifies the content of a file, and returns the JSON value that it holds.
func UnwrapJSON(content []byte, maxVersion int) ([]byte, error) {
	content = bytes.TrimSpace(content)
	bodyLength := bytes.LastIndex(content, []byte(checksumPrefix))
	if bodyLength < 0 && !bytes.HasPrefix(content, []byte(versionPrefix)) {
		return content, nil
	}
	body := bytes.Clone(content[:max(bodyLength, 0)])
	var version int
	_, err := fmt.Fscanf(bytes.NewReader(body), versionPrefix+"%d,", &version)
	if err != nil || !bytes.Equal(appendChecksum(body), content) {
		return nil, fmt.Errorf("%w: the checksum does not match", ErrDamaged)
	}
	if version > maxVersion {
		return nil, fmt.Errorf("format version is %d, but this program reads up to version %d", version, maxVersion)
	}
	_, members, _ := bytes.Cut(body, []byte(","))
	if value, isWrapped := bytes.CutPrefix(members, []byte(valuePrefix)); isWrapped {
		return value, nil
	}
	return fmt.Appendf(nil, "{%s}", members), nil
}

func decodeValue(content []byte, maxVersion int, target any) error {
	value, err := UnwrapJSON(content, maxVersion)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(value, target); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
