package connlimit

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A socket filter's offsets start at the TCP header. Those from ipHeaderOffset (SKF_NET_OFF) address the IP header.
const (
	tcpFlagsOffset   = 13
	ipHeaderOffset   = 1<<32 - 0x100000
	ipv4SourceOffset = ipHeaderOffset + 12
	ipv6SourceOffset = ipHeaderOffset + 8

	synFlag = 0x02
	// ipv6KeyFactor and keyMask hash a /48 network to 31 bits. The kernel needs two instructions to compare 32.
	ipv6KeyFactor = 0x9e3779b1
	keyMask       = math.MaxInt32
)

var (
	acceptSegment = bpf.RetConstant{Val: math.MaxUint32}
	dropSegment   = bpf.RetConstant{Val: 0}
)

func controlSocket(socket any, control func(descriptor int) error) error {
	conn, isSocket := socket.(syscall.Conn)
	if !isSocket {
		return errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var controlError error
	err = raw.Control(func(descriptor uintptr) { controlError = control(int(descriptor)) })
	return errors.Join(err, controlError)
}

// getBacklogLength returns the number of connections that wait for Accept, or 0 if listener is no open TCP socket.
func getBacklogLength(listener net.Listener) (length int) {
	_ = controlSocket(listener, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			length = int(info.Unacked) // The field has this meaning for a listening socket.
		}
		return err
	})
	return length
}

// attachFilter replaces the filter of listener. It needs no privilege.
func attachFilter(listener net.Listener, filter synFilter) error {
	assembled, err := bpf.Assemble(filter.compile())
	if err != nil {
		return err
	}
	instructions := make([]unix.SockFilter, len(assembled))
	for index, raw := range assembled {
		instructions[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	return controlSocket(listener, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
}

func detachFilter(socket any) {
	// This fails only if the socket is closed or has no filter.
	_ = controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
}

// compile returns a classic BPF program. It accepts every segment but a SYN, so it affects no open connection.
func (f synFilter) compile() []bpf.Instruction {
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: tcpFlagsOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: synFlag, SkipTrue: 1},
		acceptSegment,
		// Register X holds the IP version from here on.
		bpf.LoadAbsolute{Off: ipHeaderOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4},
		bpf.TAX{},
	}
	for _, address := range f.exemptAddresses {
		program = append(program, compileExemption(address)...)
	}
	if f.blocksAllSources {
		return append(program, dropSegment)
	}
	program = append(program, compileSourceKey()...)
	// A conditional jump skips at most 255 instructions, so each group of comparisons has its own dropSegment.
	for sources := range slices.Chunk(f.blockedSources, math.MaxUint8) {
		for index, source := range sources {
			skipCount := uint8(len(sources) - index)
			program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: getSourceKey(source), SkipTrue: skipCount})
		}
		program = append(program, bpf.Jump{Skip: 1}, dropSegment)
	}
	return append(program, acceptSegment)
}

// compileExemption accepts a segment from address, and otherwise continues after its last instruction.
func compileExemption(address netip.Addr) []bpf.Instruction {
	var version, offset uint32 = 6, ipv6SourceOffset
	if address.Is4() {
		version, offset = 4, ipv4SourceOffset
	}
	program := []bpf.Instruction{acceptSegment}
	prependCheck := func(load bpf.Instruction, expected uint32) {
		check := bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: expected, SkipTrue: uint8(len(program))}
		program = append([]bpf.Instruction{load, check}, program...)
	}
	for word := range slices.Chunk(address.AsSlice(), 4) {
		prependCheck(bpf.LoadAbsolute{Off: offset, Size: 4}, binary.BigEndian.Uint32(word))
		offset += 4
	}
	prependCheck(bpf.TXA{}, version)
	return program
}

// compileSourceKey loads the getSourceKey of the segment's source network into register A.
func compileSourceKey() []bpf.Instruction {
	ipv6 := []bpf.Instruction{
		bpf.LoadAbsolute{Off: ipv6SourceOffset + 4, Size: 2},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: ipv6SourceOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: ipv6KeyFactor},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: keyMask},
	}
	ipv4 := []bpf.Instruction{
		bpf.LoadAbsolute{Off: ipv4SourceOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 8},
		bpf.Jump{Skip: uint32(len(ipv6))},
	}
	selection := []bpf.Instruction{bpf.TXA{}, bpf.JumpIf{Cond: bpf.JumpEqual, Val: 6, SkipTrue: uint8(len(ipv4))}}
	return slices.Concat(selection, ipv4, ipv6)
}

// getSourceKey identifies a result of GetSource.
func getSourceKey(source netip.Prefix) uint32 {
	address := source.Addr().As16()
	if source.Addr().Is4() {
		return binary.BigEndian.Uint32(address[12:]) >> 8
	}
	return (binary.BigEndian.Uint32(address[:])*ipv6KeyFactor + uint32(binary.BigEndian.Uint16(address[4:]))) & keyMask
}
