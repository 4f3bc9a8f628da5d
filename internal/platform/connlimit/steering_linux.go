package connlimit

import (
	"context"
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

// A program's offsets from ipHeaderOffset (SKF_NET_OFF) address the IP header.
const (
	ipHeaderOffset   = 1<<32 - 0x100000
	ipv4SourceOffset = ipHeaderOffset + 12
	ipv6SourceOffset = ipHeaderOffset + 8

	// ipv6KeyFactor and keyMask hash a /48 network to 31 bits. The kernel needs two instructions to compare 32.
	ipv6KeyFactor = 0x9e3779b1
	keyMask       = math.MaxInt32
)

func controlListener(listener net.Listener, control func(descriptor int) error) error {
	socket, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return controlSocket(raw, control)
}

func controlSocket(raw syscall.RawConn, control func(descriptor int) error) error {
	var controlError error
	err := raw.Control(func(descriptor uintptr) { controlError = control(int(descriptor)) })
	return errors.Join(err, controlError)
}

func enablePortReuse(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

// addBacklogs returns the sockets that follow listener in its SO_REUSEPORT group. listener was bound without that
// option, so a second process that is started on the same port still fails.
func addBacklogs(listener net.Listener) (added []net.Listener, err error) {
	if err := controlListener(listener, enablePortReuse); err != nil {
		return nil, err
	}
	config := net.ListenConfig{
		Control: func(_, _ string, raw syscall.RawConn) error { return controlSocket(raw, enablePortReuse) },
	}
	for range backlogCount - 1 {
		socket, err := config.Listen(context.Background(), "tcp", listener.Addr().String())
		if err != nil {
			return nil, errors.Join(err, closeSockets(added))
		}
		added = append(added, socket)
	}
	if err := new(steering).attach(listener); err != nil {
		return nil, errors.Join(err, closeSockets(added))
	}
	return added, nil
}

// attach replaces the program of the listener's group. It needs no privilege.
func (s steering) attach(listener net.Listener) error {
	assembled, err := bpf.Assemble(s.compile())
	if err != nil {
		return err
	}
	instructions := make([]unix.SockFilter, len(assembled))
	for index, raw := range assembled {
		instructions[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	return controlListener(listener, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
	})
}

// compile returns a classic BPF program whose result is the index of a backlog.
func (s steering) compile() []bpf.Instruction {
	// These instructions load the IP version into register X.
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: ipHeaderOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4},
		bpf.TAX{},
	}
	for _, address := range s.reservedAddresses {
		program = append(program, compileReservation(address)...)
	}
	program = append(program, compileSourceKey()...)
	// A conditional jump skips at most 255 instructions, so each group of comparisons has its own return instruction.
	for sources := range slices.Chunk(s.floodSources, math.MaxUint8) {
		for index, source := range sources {
			skipCount := uint8(len(sources) - index)
			program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: getSourceKey(source), SkipTrue: skipCount})
		}
		program = append(program, bpf.Jump{Skip: 1}, bpf.RetConstant{Val: floodBacklog})
	}
	return append(program, bpf.RetConstant{Val: defaultBacklog})
}

// compileReservation returns reservedBacklog for address, and otherwise continues after its last instruction.
func compileReservation(address netip.Addr) []bpf.Instruction {
	var version, offset uint32 = 6, ipv6SourceOffset
	if address.Is4() {
		version, offset = 4, ipv4SourceOffset
	}
	program := []bpf.Instruction{bpf.RetConstant{Val: reservedBacklog}}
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
