#include "agent/moves/exited_rank.h"

#include "base/timeouts/job.h"
#include "base/timeouts/moves.h"
#include "image/files/exited_files.h"
#include "net/bulk_stream.h"
#include "protocol/drain/handover.h"

namespace ferry::agent {

StreamTask::StreamTask(net::Loop& loop, std::unique_ptr<Stream> stream)
    : stream_(std::move(stream)), deadline_(loop), worker_(loop) {
  deadline_.after(timeouts::exited_rank_transfer, [this] { stream_->cancel(); });
}

void StreamTask::run(std::function<Result<>(Stream&)> work, std::function<void(Result<>)> done) {
  worker_.run([stream = stream_, work = std::move(work)] { return work(*stream); },
              std::move(done));
}

ExitedRankSender::ExitedRankSender(MoveContext& move_context, ExitedFiles& files, Rank rank,
                                   std::uint32_t attempt)
    : move_context_(move_context), files_(files), rank_(rank), pause_(move_context.context.loop) {
  move_context.tree.request_cluster_view(
      [alive = std::weak_ptr(alive_), attempt](const auto& nodes) {
        if (const auto self = alive.lock()) (*self)->choose_receiver(nodes, attempt);
      });
}

ExitedRankSender::~ExitedRankSender() {
  if (packed_) move_context_.output.resume(rank_);
}

void ExitedRankSender::choose_receiver(const std::vector<protocol::NodeView>& nodes,
                                       std::uint32_t attempt) {
  const Context& context = move_context_.context;
  const auto host =
      protocol::drain::choose_exited_rank_host(nodes, context.self, attempt, is_copy_);
  std::uint32_t& views = move_context_.views_with_closed_hosts;
  views = protocol::drain::are_all_hosts_closed(nodes) ? views + 1 : 0;
  if (!host) return finish(false);
  dial_ = net::open_stream(
      context.loop, context.spec.nodes.at(*host).address, context.credentials, context.self,
      exited_rank_ticket, timeouts::exited_rank_dial,
      [this, host](auto stream) { stream ? send(*host, std::move(*stream)) : finish(false); });
}

void ExitedRankSender::send(NodeId host, std::unique_ptr<Stream> stream) {
  Spools output;
  ExitedRank exited_rank{*move_context_.ranks.find(rank_),
                         move_context_.output.pack(rank_, host, output), is_copy_};
  exited_rank.report.epoch += 1;
  packed_ = true;
  stream_task_.emplace(move_context_.context.loop, std::move(stream));
  const auto seen = std::make_shared<SeenElsewhere>();
  stream_task_->run(
      [exited_rank = std::move(exited_rank), output = std::move(output), samples = files_.samples(),
       seen](Stream& receiver) -> Result<> {
        FERRY_TRY(write_encoded(receiver, samples));
        *seen = FERRY_TRY(read_encoded<SeenElsewhere>(receiver));
        FERRY_TRY(write_encoded(receiver, exited_rank));
        FERRY_TRY(write_spools(receiver, output));
        if (FERRY_TRY(read_encoded<bool>(receiver))) return {};
        return fail("the receiving node declined");
      },
      [this, seen](const Result<>& result) {
        files_.on_seen(*seen);
        finish(result.has_value());
      });
}

void ExitedRankSender::finish(bool accepted) {
  was_accepted_ = accepted;
  if (accepted && !is_copy_) {
    packed_ = false;
    move_context_.output.forget(rank_);
    move_context_.ranks.forget(rank_);
  }
  pause_.after(accepted ? 0s : timeouts::exited_rank_retry, [this] {
    finished_ = true;
    move_context_.on_change();
  });
}

OutputRescue::OutputRescue(MoveContext& move_context)
    : move_context_(move_context), no_files_(move_context), poll_(move_context.context.loop) {
  poll_.every(timeouts::handover_poll_interval, [this] { advance(); });
}

void OutputRescue::advance() {
  if (sender_ && !sender_->finished()) return;
  if (sender_ && sender_->was_accepted()) copied_.insert(rank_);
  if (sender_ && !sender_->was_accepted()) ++refusals_;
  sender_.reset();
  if (move_context_.output.settled()) return;
  // The agent saves the rest. A copy that is still under way then would be printed twice.
  if (is_closing_) return;
  // A launcher has the first part of the agent's time. Its own reader may be taking nothing.
  if (move_context_.tree.toward_launcher() && Clock::now() < began_ + timeouts::agent_quit / 4)
    return;
  for (const protocol::RankReport& report : move_context_.ranks.reports()) {
    if (move_context_.ranks.process(report.rank) || copied_.contains(report.rank)) continue;
    rank_ = report.rank;
    sender_.emplace(move_context_, no_files_, rank_, refusals_);
    return;
  }
}

ExitedRankReceiver::ExitedRankReceiver(MoveContext& move_context, std::unique_ptr<Stream> stream)
    : move_context_(move_context), stream_task_(move_context.context.loop, std::move(stream)) {
  const auto exited_rank = std::make_shared<ExitedRank>();
  const auto output = std::make_shared<Spools>();
  stream_task_.run(
      [exited_rank, output](Stream& sender) -> Result<> {
        const auto samples = FERRY_TRY(read_encoded<image::FileList>(sender));
        const SeenElsewhere seen{image::devices_seen_here(samples),
                                 FERRY_TRY(image::local::describe_disks())};
        FERRY_TRY(write_encoded(sender, seen));
        *exited_rank = FERRY_TRY(read_encoded<ExitedRank>(sender));
        return read_spools(sender, *output);
      },
      [this, exited_rank, output](const Result<>& received) {
        stream_task_.run(
            [accepted =
                 received && accept(*exited_rank, std::move(*output))](Stream& sender) -> Result<> {
              FERRY_TRY(write_encoded(sender, accepted));
              std::byte none{};
              return sender.read({&none, 1});  // closing the stream first could lose the answer
            },
            [this](const Result<>&) { finish(); });
      });
}

bool ExitedRankReceiver::accept(ExitedRank& exited_rank, Spools output) {
  const Rank rank = exited_rank.report.rank;
  if (move_context_.cordon != protocol::Cordon::open ||
      rank >= move_context_.context.spec.rank_count()) {
    return false;
  }
  // A rank that was ended with its job does not count as exited.
  if (!exited_rank.report.exited && !move_context_.ended) return false;
  if (const auto known = move_context_.ranks.find(rank))
    return known->exited || !exited_rank.report.exited;
  // This node may have reported that it owes no output.
  if (move_context_.ended && !exited_rank.is_copy) return false;
  if (!move_context_.output.unpack(rank, exited_rank.output, std::move(output))) return false;
  move_context_.ranks.inherit(exited_rank.report);
  return true;
}

void ExitedRankReceiver::finish() {
  finished_ = true;
  move_context_.on_change();
}

}  // namespace ferry::agent
