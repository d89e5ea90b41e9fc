// Slurm is the pool: a borrowed machine is a member of the job's first allocation.
#include "base/log.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/seats.h"
#include "cli/watch/lender.h"
#include "cli/watch/other_steps.h"
#include "scheduler/cluster.h"
#include "scheduler/members.h"

namespace ferry::cli {
namespace {

using scheduler::Member;
using scheduler::Roster;

class SlurmLender : public Lender {
 public:
  SlurmLender(net::Loop& loop, const protocol::JobSpec& spec, std::function<void(NodeId)> hand_back)
      : loop_(loop), spec_(spec), hand_back_(std::move(hand_back)) {}

  void ask(const protocol::borrow::Ask& wish, std::function<void(Result<Loan>)> done) override {
    done(find_loan(wish));
  }

  void withdraw(const std::string& role) override {
    if (const Result<Roster> now = roster())
      end_members(*now, [&](const Member& each) { return each.role == role && each.node.empty(); });
  }

  // The first allocation shrinks only with --hand-back, and dismisses its agents by itself.
  bool may_dismiss(NodeId node) override {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    if (!machine.allocation.empty()) return true;
    if (!spec_.rejoin_config.hand_back) return false;
    const Result<Roster> now = roster();
    if (now && now->first.contains(machine.name)) hand_back_(node);
    return now && !now->first.contains(machine.name);
  }

  void may_vacate(NodeId node, std::function<void(bool)> done) override {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    if (machine.allocation.empty() || !has_ranks(machine.role)) return done(true);
    protocol::JobSpec own{.agents = spec_.agents};
    own.agents.allocation = machine.allocation;
    searches_[node] = std::make_unique<OtherSteps>(
        loop_, own, OtherSteps::Names{machine.name},
        [done](const Result<OtherSteps::Names>& in_use) { done(in_use && in_use->empty()); });
  }

  void note_joined(const Loan& loan, const std::string& role) override {
    const auto is_in_first = [&](const protocol::NodeSpec& node) {
      return node.role == role && !node.is_vacant() && node.allocation.empty();
    };
    if (has_ranks(role) && std::ranges::none_of(spec_.nodes, is_in_first))
      note_files_on(spec_, {.role = role, .allocation = loan.allocation});
  }

  // A node on which this job has had no rank may have local files of the script's earlier runs.
  void release(const Loan& loan, bool has_joined, const std::string& role) override {
    if (has_joined && !has_ranks(role)) return;
    const std::string& first = spec_.agents.allocation;
    read_at_ = {};
    if (has_joined) {
      note_stay(first, loan.allocation.empty() ? first : loan.allocation, loan.machine);
      if (have_ranks_begun_on(loan.machine)) note_files_taken_along(spec_, loan.machine, role);
      note_files_leave(spec_, role, loan.allocation);
    }
    if (loan.allocation.empty()) return;
    const Result<> ended = scheduler::end_allocations({loan.allocation});
    if (!ended) return say("cannot give {} back: {}", loan.machine, ended.error().message);
    if (has_joined) say("handed {} back to Slurm", loan.machine);
  }

  // Later runs of the script need only the members whose role has left the first allocation.
  void finish() override {
    if (!has_asked_ || !scheduler::allocation_of_ferry_sbatch().empty()) return;
    read_at_ = {};
    const Result<Roster> now = roster();
    if (!now) return;
    end_members(*now, [&](const Member& each) {
      return now->first.contains(each.role) || now->holder_of(each.role) != &each;
    });
  }

 private:
  // Many wishes come together, and one answer serves them all.
  Result<Roster> roster() {
    if (Clock::now() - read_at_ > timeouts::borrow_retry_min / 2) {
      roster_ = scheduler::read_roster(spec_.agents.allocation);
      read_at_ = Clock::now();
    }
    return roster_;
  }

  bool has_ranks(const std::string& role) const {
    return std::ranges::any_of(spec_.first_nodes,
                               [&](NodeId node) { return spec_.nodes[node].role == role; });
  }

  bool have_ranks_begun_on(const std::string& machine) const {
    return std::ranges::any_of(spec_.first_nodes, [&](NodeId node) {
      const protocol::NodeSpec& place = spec_.nodes[node];
      return machine == (place.former.empty() ? place.name : place.former.front().name);
    });
  }

  bool is_in_job(const Member& member) const {
    return std::ranges::count(spec_.nodes, member.allocation, &protocol::NodeSpec::allocation) > 0;
  }

  template <class Predicate>
  void end_members(const Roster& now, Predicate is_meant) {
    std::vector<std::string> ids;
    for (const Member& member : now.members) {
      if (is_meant(member)) ids.push_back(member.allocation);
    }
    if (const Result<> ended = scheduler::end_allocations(ids); !ended)
      log_warning("scheduler: cannot cancel requests for nodes: {}", ended.error().message);
  }

  Result<Loan> find_loan(const protocol::borrow::Ask& wish) {
    const Roster now = FERRY_TRY(roster());
    const std::vector<std::string> excluded = taken_machines(now);
    std::ignore = scheduler::end_allocations(now.doubles);
    const Member* waiting = nullptr;
    for (const Member& member : now.members) {
      if (member.role != wish.role || is_in_job(member)) continue;
      if (member.node.empty()) waiting = &member;
      if (member.node.empty() || member.is_preempted) continue;
      if (!clear_old_files(spec_.agents.allocation, member, spec_.id)) return fail("");
      return Loan{member.node, member.allocation};
    }
    if (waiting == nullptr) return request(wish, now, excluded);
    // A node that the job has given back meanwhile may be the only one to come.
    if (std::exchange(exclusions_[wish.role], excluded) != excluded)
      std::ignore = scheduler::exclude_from(*waiting, excluded);
    if (waiting->reason.empty()) return fail("");
    return fail("job {} waits in Slurm's queue ({})", waiting->allocation, waiting->reason);
  }

  std::vector<std::string> taken_machines(const Roster& now) const {
    std::set<std::string> names = machines_of(now);
    names.merge(barred_machines(spec_.agents.allocation));
    names.insert(spec_.rejoin_config.excluded.begin(), spec_.rejoin_config.excluded.end());
    for (const protocol::NodeSpec& node : spec_.nodes) {
      if (!node.is_vacant()) names.insert(node.name);
    }
    return {names.begin(), names.end()};
  }

  Result<Loan> request(const protocol::borrow::Ask& wish, const Roster& now,
                       const std::vector<std::string>& excluded) {
    if (!now.has_first || now.is_ending) return fail("the job's first allocation has ended");
    has_asked_ = true;
    note_that_script_borrows(spec_.agents.allocation);
    const auto id = scheduler::request_member(spec_.agents.allocation, now, wish.role,
                                              {.excluded = excluded,
                                               .constraint = spec_.rejoin_config.constraint,
                                               .cpus = spec_.nodes[wish.node].allocated_cpus,
                                               .options = spec_.rejoin_config.sbatch_options},
                                              now.members.size() + 1);
    if (!id) return fail("Slurm refuses the request: {}", id.error().message);
    say("asked Slurm for a node in place of {}, as job {}", wish.name, *id);
    exclusions_[wish.role] = excluded;
    roster_->members.push_back({*id, wish.role});
    return fail("");
  }

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  std::function<void(NodeId)> hand_back_;
  Result<Roster> roster_;
  Instant read_at_;
  bool has_asked_ = false;
  std::map<std::string, std::vector<std::string>> exclusions_;  // of each role's last request
  std::map<NodeId, std::unique_ptr<OtherSteps>> searches_;
};

}  // namespace

std::unique_ptr<Lender> make_slurm_lender(net::Loop& loop, const protocol::JobSpec& spec,
                                          std::function<void(NodeId)> hand_back) {
  return std::make_unique<SlurmLender>(loop, spec, std::move(hand_back));
}

}  // namespace ferry::cli
