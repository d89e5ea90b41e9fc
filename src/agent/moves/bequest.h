// A rank that has exited still needs a node: to say so, and to keep the output that the launcher
// has not taken. A node that is being drained leaves these to an heir.
//
// It needs no vote. Two nodes that both have the remains only say the same thing twice.
#pragma once

#include "agent/moves/luggage.h"
#include "agent/moves/site.h"
#include "net/worker.h"

namespace ferry::agent {

// Marks the stream of a bequest. Those of moves have random tickets.
constexpr std::uint64_t bequest_ticket = 0;

// One stream's worth of blocking calls, which end with this object or at its deadline.
class Parley {
 public:
  Parley(net::Loop& loop, std::unique_ptr<Stream> stream);
  ~Parley() { stream_->cancel(); }
  void run(std::function<Result<>(Stream&)> work, std::function<void(Result<>)> done);

 private:
  std::shared_ptr<Stream> stream_;
  net::Timer deadline_;
  net::Worker worker_;
};

// One attempt to leave one rank's remains to another node.
class Bequest {
 public:
  Bequest(Site& site, Rank rank, std::uint32_t attempt);
  ~Bequest();
  bool finished() const { return finished_; }

 private:
  void choose_heir(const std::vector<protocol::NodeView>& nodes, std::uint32_t attempt);
  void send(std::unique_ptr<Stream> stream);
  void finish(bool accepted);

  Site& site_;
  Rank rank_;
  bool packed_ = false;
  bool finished_ = false;
  net::Pending dial_;
  std::optional<Parley> parley_;
  net::Timer pause_;
  std::shared_ptr<Bequest*> alive_ = std::make_shared<Bequest*>(this);
};

// The heir's end.
class Inheritance {
 public:
  Inheritance(Site& site, std::unique_ptr<Stream> stream);
  bool finished() const { return finished_; }

 private:
  bool accept(Remains& remains);
  void finish();

  Site& site_;
  Parley parley_;
  bool finished_ = false;
};

}  // namespace ferry::agent
