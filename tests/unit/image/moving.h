// Moves between two hosts that are both this test program.
#pragma once

#include <future>

#include "image/transfer.h"
#include "unit/image/hosted.h"

namespace ferry::image {

class SocketStream : public Stream {
 public:
  explicit SocketStream(Fd socket) : socket_(std::move(socket)) {}

  Result<> write(ByteView view) override {
    Bytes bytes(view.begin(), view.end());
    if (flip_at - written < bytes.size()) bytes[flip_at - written] ^= std::byte{4};
    written += bytes.size();
    if (send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes))
      return {};
    return fail("the stream has ended");
  }
  Result<> read(MutableByteView bytes) override { return read_exactly(socket_.get(), bytes); }
  void cancel() override { shutdown(socket_.get(), SHUT_RDWR); }

  std::uint64_t written = 0;
  std::uint64_t flip_at = UINT64_MAX;  // damages a bit of this byte

 private:
  Fd socket_;
};

struct Route {
  explicit Route(int streams = 1) {
    while (streams-- > 0) {
      auto [near, far] = must(make_socket_pair(SOCK_STREAM));
      sending.push_back(std::make_unique<SocketStream>(std::move(near)));
      receiving.push_back(std::make_unique<SocketStream>(std::move(far)));
    }
  }

  SocketStream& first() { return static_cast<SocketStream&>(*sending.front()); }

  // The error of whichever end failed first.
  Result<> copy(Departure& departure, Arrival& arrival) {
    std::atomic_flag failed;
    const auto end_on_error = [&](Result<> outcome) {
      if (outcome || failed.test_and_set()) return Result<>();
      for (const auto& stream : sending) stream->cancel();
      return outcome;
    };
    auto sent =
        std::async(std::launch::async, [&] { return end_on_error(departure.send(sending)); });
    const Result<> received = end_on_error(arrival.receive(receiving));
    FERRY_TRY(sent.get());
    return received;
  }

  std::vector<std::unique_ptr<Stream>> sending;
  std::vector<std::unique_ptr<Stream>> receiving;
};

// A move up to the decision.
struct Move {
  explicit Move(Hosted& moving) : source(moving), departure(*moving.process) {}

  Result<> prepare() {
    const Manifest manifest = FERRY_TRY(departure.inspect());
    arrival = FERRY_TRY(Arrival::prepare(manifest, destination.make_berth()));
    return {};
  }

  Result<> copy(Route& route) {
    FERRY_TRY(prepare());
    FERRY_TRY(departure.freeze());
    return route.copy(departure, *arrival);
  }

  Result<> commit() {
    source.process.reset();
    destination.unread = source.unread + must(read_to_end(source.output.get()));
    destination.process = FERRY_TRY(arrival->release());
    source = std::move(destination);
    return {};
  }

  Hosted& source;
  Hosted destination;
  Departure departure;
  std::unique_ptr<Arrival> arrival;
};

inline void move(Hosted& hosted, Route route = Route()) {
  Move attempt(hosted);
  must(attempt.copy(route));
  must(attempt.commit());
}

// A Python script that has printed "ready". finish() gives it a line of input.
inline Hosted python(const std::string& script, std::vector<std::string> environment = {}) {
  const std::string prelude =
      "import ctypes, fcntl, mmap, os, select, signal, socket, sys, threading, time\n"
      "def ready(): print('ready')\n";
  Hosted hosted = Hosted::start({{"python3", "-uc", prelude + script}, std::move(environment)});
  const std::string line = hosted.read_line();
  if (line != "ready") throw std::runtime_error(line + must(read_to_end(hosted.output.get())));
  return hosted;
}

// The rest of its output.
inline std::string finish(Hosted& hosted) {
  must(write_all(hosted.input.get(), as_bytes("\n")));
  return hosted.unread + must(read_to_end(hosted.output.get()));
}

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

}  // namespace ferry::image
