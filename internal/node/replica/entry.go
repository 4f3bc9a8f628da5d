package replica

import (
	"fmt"

	"arbiter/internal/node/consensus"
	"arbiter/internal/tournament"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

const commandHeaderSize = 2*len(protocol.Hash{}) + 4

// entry is the data of a normal log entry. It carries each command's hashes, so only one replica computes them.
type entry struct {
	consensus.EntryHeader
	commands []tournament.Command
}

func (e *entry) visitFields(c *codec.Codec) {
	e.VisitFields(c) // the header
	codec.Length(c, &e.commands, commandHeaderSize)
	for index := range e.commands {
		visitCommand(c, &e.commands[index])
	}
}

func visitCommand(c *codec.Codec, command *tournament.Command) {
	c.Fixed(command.ID[:])
	c.Fixed(command.ClaimID[:])
	c.Elements(&command.Encoded, 1)
}

// decodeEntry returns commands that share memory with data.
func decodeEntry(data []byte) (decoded entry, err error) {
	decoder := codec.NewDecoder(data)
	decoded.visitFields(&decoder)
	offset := consensus.EntryHeaderSize
	for index := range decoded.commands {
		command := &decoded.commands[index]
		command.Offset = offset + commandHeaderSize
		offset = command.Offset + len(command.Encoded)
		command.Submission, err = protocol.DecodeLogCommand(command.Encoded)
		if err != nil {
			return entry{}, err
		}
	}
	return decoded, decoder.Finish()
}

// pendingCommand implements consensus.Command.
type pendingCommand struct {
	command tournament.Command
	done    func(tournament.Outcome)
}

func (p *pendingCommand) GetSize() int { return commandHeaderSize + len(p.command.Encoded) }

func (p *pendingCommand) Encode(encoder *codec.Codec) { visitCommand(encoder, &p.command) }

func (p *pendingCommand) Complete(result any, index int, err error) {
	if err != nil {
		p.done(tournament.Outcome{Err: err})
		return
	}
	p.done(result.([]tournament.Outcome)[index])
}

// checkNonVoterEntry lets a non-voting replica, which faces the public, propose only what a client could submit.
func (r *Replica) checkNonVoterEntry(data []byte) (cosignatureCount int, err error) {
	decoded, err := decodeEntry(data)
	if err != nil {
		return 0, err
	}
	version := r.host.GetState().RuleVersion
	for _, command := range decoded.commands {
		if version < r.getRequiredVersion(command) {
			return 0, newUpgradeError("command "+command.ID.Hex(), version)
		}
		identified, err := r.Domain().Identify(command.Submission) // It refuses internal commands.
		if err != nil {
			return 0, err
		}
		if identified.ID != command.ID || identified.ClaimID != command.ClaimID {
			return 0, fmt.Errorf("the hashes of command %s do not match its content", command.ID)
		}
		if err := r.Domain().VerifySignature(identified); err != nil {
			return 0, err
		}
		cosignatureCount += command.CountCosignatures()
	}
	return cosignatureCount, nil
}
