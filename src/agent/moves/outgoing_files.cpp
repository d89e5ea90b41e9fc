// A leaving rank's part in sending the local files that it shares with others. outgoing.cpp has the
// rest.
#include "agent/moves/outgoing.h"

namespace ferry::agent {

using Step = LocalTransfer::Step;

namespace {

// Those that are not prepared yet, or that stay, may write through a mapping too.
std::vector<int> keepers_with(Ranks& ranks, const StorePtr& store) {
  std::vector<int> keepers;
  for (const protocol::RankReport& report : ranks.reports()) {
    const auto process = ranks.process(report.rank);
    if (process && process->store() == store) keepers.push_back(process->keeper_pid());
  }
  return keepers;
}

}  // namespace

// The ranks of one group that see the same files get one copy of them.
std::shared_ptr<LocalTransfer> Outgoing::find_local_transfer() const {
  const StorePtr store = worker_state_->process ? worker_state_->process->store() : nullptr;
  for (const auto& [rank, other] : move_context_.leaving) {
    if (other->group_ == group_ && other->local_->store == store) return other->local_;
  }
  const image::local::Scope scope = move_context_.local_scope(rank(), worker_state_->accepted);
  return std::make_shared<LocalTransfer>(store, std::make_shared<image::LocalFiles>(scope, store));
}

// Once the destination has said that it needs a copy.
void Outgoing::join_local_transfer() {
  if (machine().destination_disks().empty()) return;
  if (local_->step > Step::sent_ahead)
    return abort("the ranks that share its local files have gone ahead",
                 move::RetryPolicy::try_later);
  local_->ranks.insert(rank());
  group_->make_inseparable(rank());
}

// The first rank to get here sends the files, and the others wait.
void Outgoing::pass_local_files(Step done, net::Task then) {
  if (!local_->ranks.contains(rank())) return then();
  after_local_pass_ = {done, std::move(then)};
  const bool is_last = done == Step::captured;
  const Step under_way = is_last ? Step::capturing : Step::sending_ahead;
  if (local_->step >= under_way) return follow_local_transfer();
  local_->step = under_way;
  local_->exited = move_context_.stores.exited_with(local_->store);
  watch_copy();
  worker_.run(
      [worker_state = worker_state_, files = local_->files, is_last,
       keepers = keepers_with(move_context_.ranks, local_->store),
       dry_run_to = machine().plan().dry_run ? machine().destination_disks() : Bytes()] {
        Stream& stream = *worker_state->streams.front();
        if (!dry_run_to.empty()) return files->try_out(stream, dry_run_to);
        return is_last ? files->capture(stream, keepers) : files->send_ahead(stream, keepers);
      },
      [this, done](const Result<>& sent) {
        if (!sent) return fail_local_pass(sent.error());
        log_info("{}: the local files are sent{}", log_.subject(),
                 done == Step::captured ? "" : " ahead");
        local_->step = done;
        follow_local_transfer();
        move_context_.on_change();
      });
}

// Whatever is not the stream's fault is an obstacle.
void Outgoing::fail_local_pass(const Error& error) {
  meter_->first_break > Meter::Break::cancelled_by_copy ? fail_copy(error) : refuse(error);
}

void Outgoing::follow_local_transfer() {
  if (!after_local_pass_ || local_->step < after_local_pass_->first) return;
  if (machine().outcome().reason.empty()) std::exchange(after_local_pass_, {})->second();
}

// Call this when the destination has committed. It has then synced its copy.
void Outgoing::remove_left_store() {
  const std::set<Rank> exited = local_->ranks.contains(rank())
                                    ? local_->exited
                                    : move_context_.stores.exited_with(local_->store);
  const StorePtr store = move_context_.stores.on_departed(rank(), exited);
  // To remove many files can take minutes, which a drain need not wait for.
  removal_timer_.after(timeouts::discard_restorer, [this] {
    copy_dying_ = false;
    move_context_.on_change();
  });
  worker_.run(
      [store, discarding = store ? move_context_.begin_discard() : nullptr] {
        return store ? store->remove() : Result<>();
      },
      [this, has_store = store != nullptr](const Result<>& removed) {
        if (!removed && has_store)
          say("an outdated copy of the job's local files stays: {}", removed.error().message);
        copy_dying_ = false;
        move_context_.on_change();
      });
}

}  // namespace ferry::agent
