#include "agent/moves/stream_pool.h"

#include <algorithm>
#include <ranges>

#include "base/detached.h"

namespace ferry::agent {
namespace {

ByteView bytes_of(const std::uint64_t& number) {
  return std::as_bytes(std::span(&number, 1));
}

Result<std::uint64_t> read_number(Stream& stream) {
  std::uint64_t number = 0;
  FERRY_TRY(stream.read(std::as_writable_bytes(std::span(&number, 1))));
  return number;
}

void cancel_lane(const StreamPool::Lane& lane) {
  for (const auto& stream : lane) {
    if (stream) stream->cancel();
  }
}

}  // namespace

class StreamPool::StandIn final : public Stream {
 public:
  StandIn(std::shared_ptr<StreamPool> pool, Rank rank, std::size_t index)
      : pool_(std::move(pool)), rank_(rank), index_(index) {}

  Result<> write(ByteView bytes) override { return FERRY_TRY(announce(bytes))->write(bytes); }

  Result<> write_prefix(ByteView bytes) override {
    return FERRY_TRY(announce(bytes))->write_prefix(bytes);
  }

  Result<> read(MutableByteView bytes) override {
    if (index_ == 0 && pool_->side_ == Side::destination)
      return pool_->read_first_stream(rank_, bytes);
    return FERRY_TRY(stream())->read(bytes);
  }

  void cancel() override { pool_->cancel(rank_); }
  int socket() const override { return stream().map(&Stream::socket).value_or(-1); }

 private:
  Result<Stream*> stream() const { return FERRY_TRY(pool_->lane_of(rank_))->at(index_).get(); }

  Result<Stream*> announce(ByteView bytes) {
    Stream* const real = FERRY_TRY(stream());
    if (index_ == 0 && pool_->side_ == Side::source && !bytes.empty())
      FERRY_TRY(real->write_prefix(bytes_of(bytes.size())));
    return real;
  }

  std::shared_ptr<StreamPool> pool_;
  Rank rank_;
  std::size_t index_;
};

StreamPool::StreamPool(Side side, std::size_t width, std::span<const Rank> ranks)
    : side_(side), width_(width) {
  for (const Rank rank : ranks) users_.try_emplace(rank);
}

bool StreamPool::add(std::uint16_t lane, std::size_t index, std::unique_ptr<Stream> stream) {
  const std::scoped_lock lock(mutex_);
  Lane& streams = lanes_.try_emplace(lane, width_).first->second;
  if (streams.at(index)) return false;
  streams[index] = std::move(stream);
  if (std::count(streams.begin(), streams.end(), nullptr) > 0) return false;
  offer(streams);
  return true;
}

StreamPool::Lane StreamPool::stand_ins(Rank rank) {
  Lane streams;
  for (std::size_t index = 0; index < width_; ++index)
    streams.push_back(std::make_unique<StandIn>(shared_from_this(), rank, index));
  return streams;
}

void StreamPool::offer(Lane& lane) {
  if (side_ == Side::destination) {
    if (!run_detached([self = shared_from_this(), &lane] { self->await_next_rank(lane); }))
      cancel_lane(lane);
  } else if (waiting_.empty()) {
    free_.push_back(&lane);
  } else {
    waiting_.front()->lane = &lane;
    waiting_.front()->changed.notify_all();
    waiting_.pop_front();
  }
}

void StreamPool::await_next_rank(Lane& lane) {
  const Result<std::uint64_t> rank = read_number(*lane.front());
  const std::scoped_lock lock(mutex_);
  const auto found = rank ? users_.find(static_cast<Rank>(*rank)) : users_.end();
  if (found == users_.end() || found->second.is_excluded || found->second.lane != nullptr)
    return cancel_lane(lane);
  found->second.lane = &lane;
  found->second.changed.notify_all();
}

Result<StreamPool::Lane*> StreamPool::lane_of(Rank rank) {
  std::unique_lock lock(mutex_);
  User& user = users_.at(rank);
  const bool takes_one = side_ == Side::source && user.lane == nullptr && !user.is_excluded;
  if (takes_one) waiting_.push_back(&user);
  if (takes_one && !free_.empty()) {
    offer(*free_.back());
    free_.pop_back();
  }
  user.changed.wait(lock, [&] { return user.lane != nullptr || user.is_excluded; });
  Lane* const lane = user.lane;
  lock.unlock();
  if (lane == nullptr) return fail("the transfer was cancelled");
  if (takes_one) FERRY_TRY(lane->front()->write(bytes_of(rank)));
  return lane;
}

Result<> StreamPool::read_first_stream(Rank rank, MutableByteView bytes) {
  std::uint64_t& unread = users_.at(rank).unread_bytes;
  while (!bytes.empty()) {
    while (unread == 0) FERRY_TRY(read_size(rank));
    const std::size_t count = std::min<std::uint64_t>(unread, bytes.size());
    const Lane& lane = *FERRY_TRY(lane_of(rank));
    FERRY_TRY(lane.front()->read(bytes.first(count)));
    unread -= count;
    bytes = bytes.subspan(count);
  }
  return {};
}

// The rank loses the lane before the answer goes out, because the source may give it another at
// once.
Result<> StreamPool::read_size(Rank rank) {
  User& user = users_.at(rank);
  Lane& lane = *FERRY_TRY(lane_of(rank));
  user.unread_bytes = FERRY_TRY(read_number(*lane.front()));
  if (user.unread_bytes > 0) return {};
  std::unique_lock lock(mutex_);
  user.lane = nullptr;
  lock.unlock();
  FERRY_TRY(lane.front()->write(bytes_of(0)));
  lock.lock();
  offer(lane);
  return {};
}

Result<> StreamPool::give_back(Rank rank) {
  if (side_ == Side::destination) return read_size(rank);
  std::unique_lock lock(mutex_);
  User& user = users_.at(rank);
  Lane* const lane = user.lane;
  if (lane == nullptr) return {};
  lock.unlock();
  FERRY_TRY(lane->front()->write(bytes_of(0)));
  FERRY_TRY(read_number(*lane->front()));
  lock.lock();
  if (user.is_excluded) return fail("the transfer was cancelled");
  user.lane = nullptr;
  offer(*lane);
  return {};
}

void StreamPool::exclude(Rank rank) {
  const std::scoped_lock lock(mutex_);
  const auto found = users_.find(rank);
  if (found == users_.end()) return;
  found->second.is_excluded = true;
  found->second.changed.notify_all();
  std::erase(waiting_, &found->second);
}

bool StreamPool::cancel(Rank rank) {
  exclude(rank);
  const std::scoped_lock lock(mutex_);
  Lane* const lane = users_.contains(rank) ? users_.at(rank).lane : nullptr;
  if (lane != nullptr) cancel_lane(*lane);
  return lane != nullptr;
}

void StreamPool::cancel_all() {
  for (const auto& [rank, user] : users_) exclude(rank);
  const std::scoped_lock lock(mutex_);
  for (const auto& [number, lane] : lanes_) cancel_lane(lane);
}

bool StreamPool::is_losing() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(lanes_ | std::views::values | std::views::join,
                             [](const auto& stream) { return stream && stream->is_losing(); });
}

}  // namespace ferry::agent
