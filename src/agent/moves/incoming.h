// A rank that is coming to this node: carries out what its move::Destination decides.
#pragma once

#include "agent/driver.h"
#include "agent/moves/agent_rank_state.h"
#include "agent/moves/bookings.h"
#include "agent/moves/move_heartbeat.h"
#include "agent/moves/move_streams.h"
#include "image/transfer.h"
#include "net/file_worker.h"
#include "protocol/move/destination.h"

namespace ferry::agent {

class Incoming final : public Driver<move::Destination, Pauses::skip> {
 public:
  Incoming(MoveContext& move_context, Bookings& bookings, NodeId source, move::MoveId id,
           move::Prepare request);
  ~Incoming() override;

  void receive(NodeId from, const move::ToDestination& message);
  void abort_move(std::string reason);
  void abort_if_killed();  // just before the commit; the machine knows the result at once
  void on_unlocked();
  void on_resumed(const protocol::Resumed& resumed);

  // Takes the stream if the ticket is this move's.
  void offer_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream>& stream);

  bool adopted() const { return adopted_; }
  bool finished() const { return machine().done() && at_rest(); }
  Epoch epoch() const { return request_.epoch; }
  Rank rank() const { return request_.rank; }
  protocol::MoveReport report() const;

 private:
  using Destination = move::Destination;

  // What the worker's thread uses, as in Outgoing.
  struct WorkerState {
    image::HostResources host_resources;
    std::unique_ptr<image::Restorer> restorer;
    std::vector<std::unique_ptr<Stream>> streams;  // state_streams_max at most
    AgentRankState agent_state;
    image::LockNews lock_news;
    std::string warning;  // after the release
    std::unique_ptr<image::Process> process;
  };

  void perform(Action& action) override;
  void on_rest() override;
  std::string_view hold_point_before(const Action& action) const override;
  std::string describe_parties() const override;

  void act(const move::Send& send);
  void act(Destination::Book);
  void act(Destination::GetReady);
  void act(Destination::Receive);
  void act(Destination::Publish);
  void act(Destination::Run);
  void act(Destination::Discard);
  void act(const Destination::StopJob& stop);

  void abort_move(const Error& error);
  void take_state_stream(StreamPlace place, std::unique_ptr<Stream>& stream);
  void hear_heartbeat(const Result<protocol::MovePhase>& beat);
  void unpack(const Result<>& received);
  void share_locks();
  void announce_shared_locks();
  void fail_release(const Error& error);
  void adopt();
  void confirm();
  void abandon_work(const Error& hang);
  void cancel_streams();
  std::string name_here(std::string_view problem) const;

  MoveContext& move_context_;
  Bookings& bookings_;
  move::Prepare request_;
  std::string log_subject_;
  std::shared_ptr<WorkerState> worker_state_ = std::make_shared<WorkerState>();
  HostEnds host_ends_;
  Fd restore_target_;  // a pidfd
  std::optional<MoveHeartbeat> heartbeat_;
  protocol::MovePhase source_phase_ = protocol::MovePhase::prepare;
  bool has_waited_for_discard_ = false;
  bool booked_ = false;
  bool unpacked_ = false;
  bool adopted_ = false;
  std::uint32_t control_messages_ = 0;
  std::shared_ptr<Meter> meter_ = std::make_shared<Meter>();
  net::Timer timer_;
  net::FileWorker worker_;
};

}  // namespace ferry::agent
