// The state streams of one transfer, which its ranks use in turn.
//
// The streams form lanes of equal width. Each rank has stand-ins for the streams of a lane. At the
// source its first use of them takes a free lane, and the rank keeps that until give_back(). At the
// destination the same rank gets the lane. Bytes pass straight between the rank's thread and the
// lane's streams, so the pool copies nothing and has no thread on their way.
//
// Only a lane's first stream carries anything of the pool's own: the rank's number when it takes
// the lane, the size of each write towards the destination, and a size of 0 when it gives the lane
// back. The destination answers that, so the next rank never gets a lane on which another has
// failed.
//
// Any thread may call any method. Only one thread at a time may use each stand-in.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/stream.h"
#include "protocol/ids.h"

namespace ferry::agent {

class StreamPool : public std::enable_shared_from_this<StreamPool> {
 public:
  using Lane = std::vector<std::unique_ptr<Stream>>;

  StreamPool(Side side, std::size_t width, std::span<const Rank> ranks);

  std::size_t width() const { return width_; }
  // Returns whether that completes the lane. The socket stays open for as long as the pool exists.
  bool add(std::uint16_t lane, std::size_t index, std::unique_ptr<Stream> stream);
  Lane stand_ins(Rank rank);

  // Both ends call this after the rank's last bytes, and the source may also call it between two
  // messages on the first stream. It waits for the other end.
  Result<> give_back(Rank rank);

  void exclude(Rank rank);  // it gets no further lane
  // Likewise, and breaks the lane that it has. Returns whether it had one.
  bool cancel(Rank rank);
  void cancel_all();

  bool is_losing();  // see Stream

 private:
  class StandIn;

  struct User {
    Lane* lane = nullptr;
    bool is_excluded = false;
    std::condition_variable changed;
    std::uint64_t unread_bytes = 0;  // of the source's latest write on the first stream
  };

  Result<Lane*> lane_of(Rank rank);  // waits for one
  Result<> read_first_stream(Rank rank, MutableByteView bytes);
  Result<> read_size(Rank rank);
  void offer(Lane& lane);  // needs the mutex
  void await_next_rank(Lane& lane);

  const Side side_;
  const std::size_t width_;
  std::mutex mutex_;
  std::map<std::uint16_t, Lane> lanes_;  // only grows; a lane is used once it is complete
  std::map<Rank, User> users_;           // has the same ranks throughout
  // At the source. One of the two is empty.
  std::vector<Lane*> free_;
  std::deque<User*> waiting_;
};

}  // namespace ferry::agent
