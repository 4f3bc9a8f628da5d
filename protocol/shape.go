package protocol

// CheckShape returns a malformed error unless the submission has one body, of a public kind and a permitted size.
func (d *Domain) CheckShape(s *Submission) error {
	tag := s.findTag()
	if tag < 0 {
		return newBodyCountError()
	}
	return kinds[tag].ensureBody(s).checkShape(&d.Genesis)
}

func (*Seal) checkShape(*Genesis) error { return nil }

func (*Withdraw) checkShape(*Genesis) error { return nil }

func (d *Deposit) checkShape(*Genesis) error {
	if d.Amount.IsZero() {
		return Errorf(ReasonMalformed, "deposit amount must be positive")
	}
	if d.Account == (Address{}) {
		return Errorf(ReasonMalformed, "deposit account must not be the zero address")
	}
	return nil
}

func (p *Propose) checkShape(genesis *Genesis) error {
	return checkSegmentCount("checkpoints", len(p.Checkpoints), genesis)
}

func (p *ProveFault) checkShape(*Genesis) error {
	if len(p.Targets) > MaxTargets {
		return Errorf(ReasonMalformed, "targets has %d entries, limit %d", len(p.Targets), MaxTargets)
	}
	return nil
}

func (p *ProveValidity) checkShape(genesis *Genesis) error {
	return checkSegmentCount("receipts", len(p.Receipts), genesis)
}

func checkSegmentCount(field string, count int, genesis *Genesis) error {
	if count != genesis.SegmentCount() {
		return Errorf(ReasonMalformed, "%s has %d entries, expected %d", field, count, genesis.SegmentCount())
	}
	return nil
}
