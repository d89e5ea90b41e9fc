// Hands a rank that has exited over to another node. Such a rank still needs a node, which reports
// its exit and keeps the output that the launcher has not taken. So a node that is being drained
// must pass it on.
//
// This needs no vote. If two nodes both have the exited rank, they only report the same thing
// twice.
#pragma once

#include "agent/moves/agent_rank_state.h"
#include "agent/moves/exited_files.h"
#include "agent/moves/move_context.h"
#include "net/worker.h"

namespace ferry::agent {

// The ticket of a stream that carries an exited rank. The streams of moves have random tickets.
constexpr std::uint64_t exited_rank_ticket = 0;

// Runs blocking calls on one stream. They are cancelled at a deadline, or when this object is
// destroyed.
class StreamTask {
 public:
  StreamTask(net::Loop& loop, std::unique_ptr<Stream> stream);
  ~StreamTask() { stream_->cancel(); }
  void run(std::function<Result<>(Stream&)> work, std::function<void(Result<>)> done);

 private:
  std::shared_ptr<Stream> stream_;
  net::Timer deadline_;
  net::Worker worker_;
};

// One attempt to send one exited rank to another node.
class ExitedRankSender {
 public:
  ExitedRankSender(MoveContext& move_context, ExitedFiles& files, Rank rank, std::uint32_t attempt);
  ~ExitedRankSender();
  bool finished() const { return finished_; }
  bool was_accepted() const { return was_accepted_; }

 private:
  void choose_receiver(const std::vector<protocol::NodeView>& nodes, std::uint32_t attempt);
  void send(NodeId host, std::unique_ptr<Stream> stream);
  void finish(bool accepted);

  MoveContext& move_context_;
  ExitedFiles& files_;
  Rank rank_;
  // After the job's end any node will do, and this one keeps the rank. So the root waits for this
  // node for as long as it does not know that the other owes the output.
  const bool is_copy_ = move_context_.ended;
  bool was_accepted_ = false;
  bool packed_ = false;
  bool finished_ = false;
  net::Pending dial_;
  std::optional<StreamTask> stream_task_;
  net::Timer pause_;
  std::shared_ptr<ExitedRankSender*> alive_ = std::make_shared<ExitedRankSender*>(this);
};

// Copies the ranks, and so their kept output, to other nodes. For an agent that must exit while a
// job that has ended waits for a launcher to take its output.
class OutputRescue {
 public:
  explicit OutputRescue(MoveContext& move_context);
  const std::set<Rank>& copied() const { return copied_; }
  // Begins no more copies. Returns whether the last has ended.
  bool close() {
    is_closing_ = true;
    return !sender_;
  }

 private:
  void advance();

  MoveContext& move_context_;
  const Instant began_ = Clock::now();
  ExitedFiles no_files_;
  bool is_closing_ = false;
  std::set<Rank> copied_;
  Rank rank_ = 0;  // of the sender
  std::uint32_t refusals_ = 0;
  std::optional<ExitedRankSender> sender_;
  net::Timer poll_;
};

// The receiving end of an ExitedRankSender.
class ExitedRankReceiver {
 public:
  ExitedRankReceiver(MoveContext& move_context, std::unique_ptr<Stream> stream);
  bool finished() const { return finished_; }

 private:
  bool accept(ExitedRank& exited_rank, Spools output);
  void finish();

  MoveContext& move_context_;
  StreamTask stream_task_;
  bool finished_ = false;
};

}  // namespace ferry::agent
