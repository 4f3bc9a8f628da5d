package client

// Preconnect starts to open the connections for calls and for pages, and does not wait for them. Without it, the first
// page of a client with an identity waits for a second handshake. Calling it is optional.
func (c *Client) Preconnect() {
	c.mainPool.startDial(c.selector.getIndex())
	c.pagePool.startDial(c.selector.getIndex())
}

// startDial does nothing if the endpoint with an index has a usable link.
func (p *pool) startDial(index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endpoints[index].findUsableLink() == nil {
		p.requestDial(index)
	}
}
