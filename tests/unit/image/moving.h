// Moves between two hosts that are both this test program.
#pragma once

#include <future>

#include "image/local_route.h"
#include "image/obstacle_check.h"
#include "image/proc.h"
#include "image/sections.h"
#include "unit/image/hosted.h"

namespace ferry::image {

// Counts what is written, and can damage it.
class Tap : public Stream {
 public:
  explicit Tap(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  Result<> write(ByteView view) override {
    Bytes bytes(view.begin(), view.end());
    if (flip_at - written < bytes.size()) bytes[flip_at - written] ^= std::byte{4};
    written += bytes.size();
    return stream_->write(bytes);
  }
  Result<> read(MutableByteView bytes) override {
    FERRY_TRY(stream_->read(bytes));
    if (after_first_read) std::exchange(after_first_read, {})();
    return {};
  }
  void cancel() override { stream_->cancel(); }

  std::uint64_t written = 0;
  std::uint64_t flip_at = UINT64_MAX;
  std::function<void()> after_first_read;

 private:
  std::unique_ptr<Stream> stream_;
};

// Acts before every `interval`th write.
class Meddler : public Tap {
 public:
  Meddler(std::unique_ptr<Stream> stream, std::function<void()> action, int interval = 4)
      : Tap(std::move(stream)), action_(std::move(action)), interval_(interval) {}
  Result<> write(ByteView bytes) override {
    if (++writes_ % interval_ == 0) action_();
    return Tap::write(bytes);
  }

 private:
  std::function<void()> action_;
  int interval_;
  int writes_ = 0;
};

struct Route : LocalRoute {
  explicit Route(int streams = 1) : LocalRoute(must(make(streams))) {
    sending.front() = std::make_unique<Tap>(std::move(sending.front()));
  }

  Tap& first() const { return static_cast<Tap&>(*sending.front()); }
};

template <class Contents>
void alter_section(Sections& sections, std::string_view part,
                   const std::function<void(Contents&)>& change) {
  Bytes& bytes = std::ranges::find(sections, part, &Section::part)->bytes;
  auto contents = must(decode<Contents>(bytes));
  change(contents);
  bytes = encode(contents);
}

// What `ferry status` would say of it, in a job with several hosts.
inline Result<> status_of(const Hosted& hosted, ObstacleCheck& check) {
  NfsWriters none({}, NfsAttributes::cached);
  return check.run(*hosted.process, {}, std::make_shared<HostSurvey>(), none, NextMount::another);
}

// A move up to the decision.
struct Move {
  explicit Move(Hosted& moving, AcceptedLosses accepted = {})
      : source(moving), checkpointer(*moving.process, std::move(accepted)) {}

  Result<> prepare() {
    const Manifest manifest = FERRY_TRY(checkpointer.inspect());
    restorer = FERRY_TRY(Restorer::prepare(manifest, destination.make_host_resources()));
    return {};
  }

  Result<> copy(const Route& route) {
    FERRY_TRY(prepare());
    FERRY_TRY(checkpointer.freeze());
    return route.copy(checkpointer, *restorer);
  }

  // `meanwhile` is called between the pre-copy and the freeze. Returns the bytes sent after it.
  std::uint64_t copy_ahead(const Route& route, Checkpointer::Tracking tracking,
                           const std::function<void()>& meanwhile, bool cut_short = false) {
    must(prepare());
    auto received = std::async(std::launch::async, [&] {
      Result<> outcome = restorer->receive(route.receiving);
      if (!outcome) route.first().cancel();
      return outcome;
    });
    PrecopyProgress precopy_progress{.cut_short = cut_short};
    Result<> sent = chases ? checkpointer.chase(route.sending, precopy_progress)
                           : checkpointer.send_ahead(route.sending, precopy_progress, tracking);
    dirty_tracking = precopy_progress.dirty_tracking;
    unchanged_bytes = precopy_progress.unchanged_bytes;
    const std::uint64_t ahead = route.first().written;
    if (sent) meanwhile();
    sent = sent.and_then([&] { return checkpointer.freeze(); }).and_then([&] {
      return checkpointer.send(route.sending);
    });
    if (!sent) route.first().cancel();
    must(sent.and_then([&] { return received.get(); }));
    return route.first().written - ahead;
  }

  Result<> commit() {
    FERRY_TRY(restorer->publish());
    lock_news.source_unlocked = checkpointer.unlock();
    return finish();
  }

  // What follows the release of the source's locks.
  Result<> finish() {
    source.process.reset();
    destination.unread = source.unread + must(read_to_end(source.output.get()));
    destination.process = FERRY_TRY(restorer->release(lock_news));
    source = std::move(destination);
    return {};
  }

  Hosted& source;
  Hosted destination;
  Checkpointer checkpointer;
  std::unique_ptr<Restorer> restorer;
  LockNews lock_news;
  bool chases = false;                // for copy_ahead()
  bool dirty_tracking = false;        // in copy_ahead()
  std::uint64_t unchanged_bytes = 0;  // at the end of its pre-copy
};

inline void move(Hosted& hosted, const Route& route = Route()) {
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

inline void await_in(const std::string& path, std::string_view text) {
  for (int waited = 0; must(read_file(path)).find(text) == std::string::npos; ++waited) {
    if (waited == timeout_milliseconds)
      throw std::runtime_error(fmt::format("no {} in {}", text, path));
    usleep(1000);
  }
}

}  // namespace ferry::image
