#include "cli/console/shared_feed.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/log.h"

namespace ferry::cli {

namespace output = protocol::output;

// A file without a name. A rank may never read its input, so no queue in memory would do.
class SharedFeed::Spool {
 public:
  Result<std::size_t> append(const Bytes& bytes) const {
    if (!file_) return fail("cannot make a temporary file for standard input");
    FERRY_TRY(write_all(fileno(file_.get()), bytes));
    return bytes.size();
  }

  Result<Bytes> read(std::uint64_t position, std::uint64_t end) const {
    Bytes bytes(std::min<std::uint64_t>(end - position, output::chunk_bytes_max));
    if (pread(fileno(file_.get()), bytes.data(), bytes.size(), static_cast<off_t>(position)) !=
        std::ssize(bytes))
      return fail_errno("cannot read the temporary file for standard input");
    return bytes;
  }

  void drop_before(std::uint64_t position) const {
    fallocate(fileno(file_.get()), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(position));
  }

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_{std::tmpfile(), std::fclose};
};

SharedFeed::SharedFeed(net::Loop& loop, Incarnation launcher, bool is_first,
                       std::uint32_t rank_count, Feed::Send send)
    : launcher_(launcher),
      is_first_(is_first),
      rank_count_(rank_count),
      send_(std::move(send)),
      input_(std::make_shared<StandardInput>()),
      filler_(loop),
      fetcher_(loop) {}

void SharedFeed::take(output::InputWanted wanted) {
  const Rank rank = wanted.rank;
  if (rank >= rank_count_ || !wanted.progress.source) return;
  if (feeders_.empty()) input_->follow(*wanted.progress.source);
  feeders_.try_emplace(rank, launcher_).first->second.take(std::move(wanted));
  serve(rank);
}

void SharedFeed::serve(Rank rank) {
  output::Feeder& feeder = feeders_.at(rank);
  if (feeder.wants_input() && !fetching_.contains(rank) && !has_stopped_) {
    const output::InputClaim claim{input_->describe(feeder.progress())};
    // The ranks have had different parts of a pipe, and only its first launcher has the rest.
    if (!may_read(feeder.progress(), launcher_, claim) || (!claim.source.origin && !is_first_))
      return stop(
          fmt::format("this launcher lacks the job's input, {}", feeder.progress().source->name));
    feeder.has_permission() ? fetch(rank, claim.source) : feeder.offer(claim);
  }
  if (auto input = feeder.next_input()) {
    input->rank = rank;
    send_(std::move(*input));
  }
}

void SharedFeed::fetch(Rank rank, const protocol::InputSource& source) {
  const std::uint64_t received = feeders_.at(rank).progress().received;
  if (!source.origin && received == spooled_bytes_ && !has_ended_) {
    starved_.insert(rank);
    return fill_spool();
  }
  fetching_.insert(rank);
  fetcher_.run(
      [input = input_, spool = spool_, origin = source.origin, received, end = spooled_bytes_] {
        return origin ? input->read(*origin + static_cast<std::int64_t>(received))
                      : spool->read(received, end);
      },
      [this, rank](Result<Bytes> bytes) {
        if (!bytes) return stop(bytes.error().message);
        fetching_.erase(rank);
        feeders_.at(rank).offer(std::move(*bytes));
        serve(rank);
      });
}

void SharedFeed::fill_spool() {
  if (std::exchange(is_filling_, true)) return;
  if (!spool_) spool_ = std::make_shared<Spool>();
  drop_what_all_have();
  filler_.run(
      [input = input_, spool = spool_]() -> Result<std::size_t> {
        input->await();
        return spool->append(FERRY_TRY(input->read(std::nullopt)));
      },
      [this](const Result<std::size_t>& count) {
        if (!count) return stop(count.error().message);
        is_filling_ = false;
        spooled_bytes_ += *count;
        has_ended_ = *count == 0;
        for (const Rank rank : std::exchange(starved_, {})) serve(rank);
      });
}

void SharedFeed::drop_what_all_have() {
  if (feeders_.size() < rank_count_) return;
  std::uint64_t least = spooled_bytes_;
  for (const auto& [rank, feeder] : feeders_) least = std::min(least, feeder.progress().received);
  if (least > 0) fetcher_.run([spool = spool_, least] { spool->drop_before(least); });
}

void SharedFeed::stop(std::string_view why) {
  if (!std::exchange(has_stopped_, true))
    say("{}; a rank that reads beyond what it has got waits", why);
}

}  // namespace ferry::cli
