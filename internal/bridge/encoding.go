package bridge

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"arbiter/protocol"
)

// A value is JSON, except that releases are packed from format 4 on. No JSON value begins with packedTag.
const packedTag = 0

// releaseChunk holds consecutive items of the arbiter's list, and the hash chain over the items before them.
type releaseChunk struct {
	Releases     []Release
	PreviousHash protocol.Hash
}

// UnmarshalJSON decodes the single release of format 2 or 3.
func (c *releaseChunk) UnmarshalJSON(data []byte) error {
	var item struct {
		Release
		PreviousHash protocol.Hash `json:"previousHash"`
	}
	err := json.Unmarshal(data, &item)
	*c = releaseChunk{Releases: []Release{item.Release}, PreviousHash: item.PreviousHash}
	return err
}

func encodeValue(value any) ([]byte, error) {
	switch value := value.(type) {
	case Release:
		return packReleases([]byte{packedTag}, value), nil
	case releaseChunk:
		return packReleases(append([]byte{packedTag}, value.PreviousHash[:]...), value.Releases...), nil
	}
	return json.Marshal(value)
}

func packReleases(prefix []byte, releases ...Release) []byte {
	var packer protocol.ReleasePacker
	for _, release := range releases {
		packer.AppendRelease(release.Release)
	}
	return append(binary.AppendUvarint(prefix, uint64(releases[0].Number)), packer.GetEncoded()...)
}

// unmarshalValue reverses encodeValue. target shares no memory with data.
func unmarshalValue(data []byte, target any) (err error) {
	if len(data) == 0 || data[0] != packedTag {
		return json.Unmarshal(data, target)
	}
	var releases []Release
	switch target := target.(type) {
	case *Release:
		if releases, err = unpackReleases(data[1:]); err == nil {
			*target = releases[0]
		}
	case *releaseChunk:
		hashSize := copy(target.PreviousHash[:], data[1:])
		target.Releases, err = unpackReleases(data[1+hashSize:])
	default:
		err = fmt.Errorf("the value is a packed release, expected %T", target)
	}
	return err
}

func unpackReleases(data []byte) ([]Release, error) {
	firstNumber, size := binary.Uvarint(data)
	if size <= 0 || size == len(data) {
		return nil, errors.New("the value has no release")
	}
	releases, err := protocol.UnpackReleases(slices.Clone(data[size:]), math.MaxInt)
	return protocol.NumberReleases(protocol.Uint64(firstNumber), releases), err
}
