package headerlimit

import (
	"bytes"
	"errors"
	"strconv"
)

var errInvalidFraming = errors.New("the HTTP request has an invalid or ambiguous body length")

type section uint8

const (
	sectionHeader section = iota
	sectionChunks
	sectionTrailer
)

// scanner counts the fields in a stream of HTTP/1 requests. It skips a byte only if net/http either reads it as part
// of a body or closes the connection first. Where the two could disagree, the scanner fails.
type scanner struct {
	err error
	// skipBytes is the rest of the current body or chunk.
	skipBytes uint64
	line      lineState
	message   messageState
}

type lineState struct {
	prefix   [64]byte
	length   int
	hasColon bool
}

type messageState struct {
	section                     section
	fieldCount                  int
	contentLength               uint64
	hasContentLength, isChunked bool
}

// scanBytes returns the length of the valid prefix of data. If that is not all of it, s.err is set.
func (s *scanner) scanBytes(data []byte) int {
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case s.skipBytes > 0:
			skippedBytes := min(s.skipBytes, uint64(len(data)-index))
			s.skipBytes -= skippedBytes
			index += int(skippedBytes) - 1
		case character == '\n':
			if s.err = s.finishLine(); s.err != nil {
				return index
			}
			s.line = lineState{}
		default:
			if s.line.length < len(s.line.prefix) {
				s.line.prefix[s.line.length] = character
			}
			s.line.length++
			s.line.hasColon = s.line.hasColon || character == ':'
		}
	}
	return len(data)
}

func (s *scanner) finishLine() error {
	line := bytes.TrimSuffix(s.line.prefix[:min(s.line.length, len(s.line.prefix))], []byte("\r"))
	switch {
	case s.message.section == sectionChunks:
		return s.startChunk(line)
	case len(line) == 0:
		return s.finishFields()
	case s.line.hasColon:
		return s.addField(line)
	}
	return nil
}

func (s *scanner) addField(line []byte) error {
	s.message.fieldCount++
	switch name, value, _ := bytes.Cut(line, []byte(":")); {
	case s.message.fieldCount > MaxFieldCount:
		return errTooManyFields
	case s.message.section == sectionTrailer:
	case hasName(name, "Transfer-Encoding"):
		s.message.isChunked = true // net/http refuses any other encoding.
	case hasName(name, "Content-Length"):
		length, err := strconv.ParseUint(string(bytes.TrimSpace(value)), 10, 63)
		if err != nil || s.line.length > len(s.line.prefix) {
			return errInvalidFraming
		}
		s.message.contentLength, s.message.hasContentLength = length, true
	}
	return nil
}

// hasName compares lengths too, because EqualFold also matches letters outside ASCII.
func hasName(name []byte, expected string) bool {
	return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
}

func (s *scanner) finishFields() error {
	finished := s.message
	if finished.isChunked && finished.hasContentLength {
		return errInvalidFraming
	}
	s.message = messageState{}
	s.skipBytes = finished.contentLength
	if finished.isChunked {
		s.message.section = sectionChunks
	}
	return nil
}

func (s *scanner) startChunk(line []byte) error {
	digits, _, _ := bytes.Cut(line, []byte(";"))
	switch size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 63); {
	// net/http ignores Transfer-Encoding in HTTP/1.0, so this can be a request line, which has an inner space.
	case err != nil, bytes.ContainsRune(digits, ' ') && s.line.length > len(digits)+len("\r"):
		return errInvalidFraming
	case size == 0:
		s.message.section = sectionTrailer
	default:
		s.skipBytes = size + uint64(len("\r\n"))
	}
	return nil
}
