// Slurm is the pool: a borrowed machine is a member of the job's first allocation.
#include "base/log.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/seats.h"
#include "cli/watch/lender.h"
#include "cli/watch/other_steps.h"
#include "protocol/borrow/roles.h"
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
    const Result<> ended = roster().and_then([&](const Roster& now) {
      std::vector<std::string> ids;
      for (const Member& member : now.members) {
        if (member.role == role && member.node.empty()) ids.push_back(member.allocation);
      }
      return scheduler::end_allocations(ids);
    });
    if (!ended) log_warning("scheduler: cannot cancel a request: {}", ended.error().message);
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

  // The machine of a role without ranks is left to the runs that have some, and to the tender.
  bool may_release(NodeId node) const override { return has_ranks(spec_.nodes[node].role); }

  void note_joined() override { has_borrowed_ = true; }

  void note_unfit(const std::string& machine) override {
    if (const auto noted = add_to_role_record(spec_.agents.allocation, RoleRecord::unfit(machine));
        !noted)
      say("{}", noted.error().message);
  }

  void release(const Loan& loan, bool has_joined, const std::string& role) override {
    const std::string& first = spec_.agents.allocation;
    read_at_ = {};
    if (!has_joined)
      return end_unused([&](const Member& each) { return each.allocation == loan.allocation; });
    note_stay(first, loan.allocation.empty() ? first : loan.allocation, loan.machine);
    if (have_ranks_begun_on(loan.machine)) note_files_taken_along(spec_, loan.machine, role);
    if (!loan.allocation.empty()) cancel(loan);
  }

  // Later runs of the script need only the members whose role has left the first allocation.
  void finish() override {
    if (has_borrowed_ && scheduler::allocation_of_ferry_sbatch().empty())
      end_unused([](const Member&) { return true; });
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
      return machine == protocol::borrow::first_machine_of(spec_.nodes[node]);
    });
  }

  bool is_in_job(const Member& member) const {
    return std::ranges::count(spec_.nodes, member.allocation, &protocol::NodeSpec::allocation) > 0;
  }

  // A member that runs may be a role's holder, or have another run's ranks.
  template <class Predicate>
  void end_unused(Predicate is_meant) {
    read_at_ = {};
    const Result<> ended =
        ScriptFiles::read(spec_.agents.allocation).and_then([&](const auto& now) {
          std::vector<std::string> ids;
          for (const Member& member : now.roster().members) {
            if (is_meant(member) && (member.node.empty() || is_unused(member, now)))
              ids.push_back(member.allocation);
          }
          return scheduler::end_allocations(ids);
        });
    if (!ended)
      log_warning("scheduler: cannot cancel requests for nodes: {}", ended.error().message);
  }

  bool is_unused(const Member& member, const ScriptFiles& now) const {
    const ScriptFiles::Role role = now.role(member.role);
    if (role.member == &member && role.start != protocol::borrow::Start::after_run) return false;
    if (role.files.holder.allocation == member.allocation) return false;
    const auto in_use = find_nodes_in_use(member.allocation, {member.node}, spec_.agents.step_name);
    return in_use && in_use->empty();
  }

  void cancel(const Loan& loan) {
    const Result<> ended = scheduler::end_allocations({loan.allocation});
    if (ended) return say("handed {} back to Slurm", loan.machine);
    say("cannot give {} back yet: {}", loan.machine, ended.error().message);
    uncancelled_.insert(loan.allocation);
    next_cancel_.every(timeouts::borrow_retry_max, [this] { cancel_again(); });
  }

  // Until the queue shows the effect. The roles' locks are gone, so a run may have begun there.
  void cancel_again() {
    end_unused([this](const Member& each) { return uncancelled_.contains(each.allocation); });
    if (const Result<Roster> now = roster())
      std::erase_if(uncancelled_, [&](const std::string& id) { return now->find(id) == nullptr; });
    if (uncancelled_.empty()) next_cancel_.cancel();
  }

  Result<Loan> find_loan(const protocol::borrow::Ask& wish) {
    const Roster now = FERRY_TRY(roster());
    const std::vector<std::string> excluded = taken_machines(now);
    std::ignore = scheduler::end_allocations(now.doubles);
    const Member* waiting = nullptr;
    for (const Member& member : now.members) {
      if (member.role != wish.role || is_in_job(member) || uncancelled_.contains(member.allocation))
        continue;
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
    std::set<std::string> names = machines_to_exclude(spec_.agents.allocation, now);
    names.insert(spec_.rejoin_config.excluded.begin(), spec_.rejoin_config.excluded.end());
    for (const protocol::NodeSpec& node : spec_.nodes) {
      if (!node.is_vacant()) names.insert(node.name);
    }
    return {names.begin(), names.end()};
  }

  Result<Loan> request(const protocol::borrow::Ask& wish, const Roster& now,
                       const std::vector<std::string>& excluded) {
    if (!now.has_first || now.is_ending) return fail("the job's first allocation has ended");
    has_borrowed_ = true;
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
  bool has_borrowed_ = false;                                   // or has asked to
  std::map<std::string, std::vector<std::string>> exclusions_;  // of each role's last request
  std::set<std::string> uncancelled_;                           // members that have left the job
  net::Timer next_cancel_{loop_};
};

}  // namespace

std::unique_ptr<Lender> make_slurm_lender(net::Loop& loop, const protocol::JobSpec& spec,
                                          std::function<void(NodeId)> hand_back) {
  return std::make_unique<SlurmLender>(loop, spec, std::move(hand_back));
}

}  // namespace ferry::cli
