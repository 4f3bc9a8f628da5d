// Command transportbench compares gRPC streams with an embedded NATS JetStream as the transport of tasks. One process
// schedules, and a child process holds the connections of all workers. Tasks sleep.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	workerCount, slotCount = 1000, 8
	taskSize, reportSize   = 250, 1000
	taskTime               = 2 * time.Second
	roundCount             = 5
	port                   = 7000
)

var address = fmt.Sprint("127.0.0.1:", port)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	isNATS, isWorker := flag.Bool("nats", false, "use JetStream"), flag.Bool("worker", false, "be the workers")
	flag.Parse()
	if *isWorker {
		for range workerCount {
			go map[bool]func(){false: runGRPCWorker, true: runNATSWorker}[*isNATS]()
			time.Sleep(2 * time.Millisecond)
		}
		select {}
	}
	results := make(chan struct{}, workerCount*slotCount)
	send := map[bool]func(chan<- struct{}) func(int){false: serveGRPC, true: serveNATS}[*isNATS](results)
	workers := exec.Command(os.Args[0], append(os.Args[1:], "-worker")...)
	workers.Stderr = os.Stderr
	check(workers.Start())
	defer workers.Process.Kill()
	time.Sleep(6 * time.Second)
	var before, after syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	startTime := time.Now()
	var delays []time.Duration
	for range roundCount {
		roundTime := time.Now()
		for index := range workerCount * slotCount {
			send(index % workerCount)
		}
		for range workerCount * slotCount {
			<-results
		}
		delays = append(delays, (time.Since(roundTime) - taskTime).Round(time.Millisecond))
	}
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	slices.Sort(delays)
	fmt.Printf("delay of 8,000 tasks %v, %.2f cores, %d MB\n",
		delays, cpuTime.Seconds()/time.Since(startTime).Seconds(), after.Maxrss>>10)
}

var workStream = grpc.StreamDesc{StreamName: "Work", ServerStreams: true, ClientStreams: true}

func serveGRPC(results chan<- struct{}) func(int) {
	var mutex sync.Mutex
	var streams []grpc.ServerStream
	description := workStream
	description.Handler = func(_ any, stream grpc.ServerStream) error {
		mutex.Lock()
		streams = append(streams, stream)
		mutex.Unlock()
		for {
			var message wrapperspb.BytesValue
			if err := stream.RecvMsg(&message); err != nil {
				return err
			}
			if len(message.Value) == taskSize {
				results <- struct{}{}
			}
		}
	}
	s := grpc.NewServer(grpc.ReadBufferSize(4<<10), grpc.WriteBufferSize(4<<10))
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "Fleet", Streams: []grpc.StreamDesc{description}}, nil)
	go s.Serve(must(net.Listen("tcp", address)))
	return func(worker int) {
		mutex.Lock()
		defer mutex.Unlock()
		check(streams[worker].SendMsg(wrapperspb.Bytes(make([]byte, taskSize))))
	}
}

func runGRPCWorker() {
	connection := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	stream := must(connection.NewStream(context.Background(), &workStream, "/Fleet/Work"))
	var mutex sync.Mutex
	send := func(size int) {
		mutex.Lock()
		defer mutex.Unlock()
		_ = stream.SendMsg(wrapperspb.Bytes(make([]byte, size)))
	}
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			send(reportSize)
		}
	}()
	for stream.RecvMsg(new(wrapperspb.BytesValue)) == nil {
		time.AfterFunc(taskTime, func() { send(taskSize) })
	}
}

// serveNATS uses the cheapest configuration: one server, a work queue in memory, and one shared consumer.
func serveNATS(results chan<- struct{}) func(int) {
	s := must(server.NewServer(&server.Options{Port: port, JetStream: true, StoreDir: must(os.MkdirTemp("", ""))}))
	s.Start()
	s.ReadyForConnections(time.Minute)
	connection := must(nats.Connect("", nats.InProcessServer(s)))
	js, ctx := must(jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(1<<20))), context.Background()
	must(js.CreateStream(ctx, jetstream.StreamConfig{
		Name: "tasks", Storage: jetstream.MemoryStorage, Retention: jetstream.WorkQueuePolicy,
	}))
	must(js.CreateConsumer(ctx, "tasks", jetstream.ConsumerConfig{Durable: "all", MaxAckPending: -1, MaxWaiting: 1 << 16}))
	must(connection.Subscribe("reports", func(*nats.Msg) {}))
	must(connection.Subscribe("results", func(*nats.Msg) { results <- struct{}{} }))
	return func(int) { must(js.PublishAsync("tasks", make([]byte, taskSize))) }
}

func runNATSWorker() {
	connection := must(nats.Connect(address))
	consumer := must(must(jetstream.New(connection)).Consumer(context.Background(), "tasks", "all"))
	for range slotCount {
		go func() {
			for {
				if task, err := consumer.Next(); err == nil {
					time.Sleep(taskTime)
					_ = connection.Publish("results", make([]byte, taskSize))
					_ = task.Ack()
				}
			}
		}()
	}
	for range time.Tick(200 * time.Millisecond) {
		_ = connection.Publish("reports", make([]byte, reportSize))
	}
}
