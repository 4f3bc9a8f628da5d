package gateway

import (
	"net/http"
	"sync/atomic"
)

// CountSentBytes returns the size of all response bodies of the routes of Handle and HandleDownload.
func (s *Server) CountSentBytes() uint64 { return s.sentSize.Load() }

type countingWriter struct {
	http.ResponseWriter
	size *atomic.Uint64
}

func (w countingWriter) Write(data []byte) (int, error) {
	size, err := w.ResponseWriter.Write(data)
	w.size.Add(uint64(size))
	return size, err
}

// Unwrap lets an http.ResponseController reach the connection.
func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
