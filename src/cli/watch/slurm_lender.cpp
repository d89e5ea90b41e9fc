// Slurm is the pool: a borrowed machine is a member of the job's first allocation. Every call to
// Slurm is made on a worker, since the loop also turns a preemption into a drain.
#include <atomic>

#include "agent/driver.h"
#include "base/log.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/seats.h"
#include "cli/watch/lender.h"
#include "cli/watch/member_requests.h"
#include "cli/watch/other_steps.h"
#include "net/worker.h"
#include "protocol/borrow/roles.h"
#include "scheduler/cluster.h"

namespace ferry::cli {
namespace {

using scheduler::Member;
using scheduler::Roster;

// A member that runs may be a role's holder, or have another run's ranks.
Result<bool> is_unused(const Member& member, const ScriptFiles& now, const std::string& step) {
  if (member.node.empty()) return true;
  const ScriptFiles::Role role = now.role(member.role);
  if (role.member == &member && role.start != protocol::borrow::Start::after_run) return false;
  if (role.files.holder.allocation == member.allocation) return false;
  return FERRY_TRY(find_nodes_in_use(member.allocation, {member.node}, step)).empty();
}

// Returns those of the members that are in use. With no list, all are meant.
Result<std::vector<std::string>> end_unused(const protocol::AgentOptions& agents,
                                            const std::optional<std::set<std::string>>& meant) {
  const ScriptFiles now = FERRY_TRY(ScriptFiles::read(agents.allocation));
  std::vector<std::string> unused;
  std::vector<std::string> in_use;
  for (const Member& member : now.roster().members) {
    if (meant && !meant->contains(member.allocation)) continue;
    if (const Result<bool> may_end = is_unused(member, now, agents.step_name))
      (*may_end ? unused : in_use).push_back(member.allocation);
  }
  FERRY_TRY(scheduler::end_allocations(unused));
  return in_use;
}

void note_failure_to_cancel(const Error& error) {
  log_warning("scheduler: cannot cancel requests for nodes: {}", error.message);
}

bool have_ranks_begun_on(const protocol::JobSpec& spec, const std::string& machine) {
  return std::ranges::any_of(spec.first_nodes, [&](NodeId node) {
    return machine == protocol::borrow::first_machine_of(spec.nodes[node]);
  });
}

void note_departure(const protocol::JobSpec& spec, const Lender::Loan& loan,
                    const std::string& role) {
  const std::string& first = spec.agents.allocation;
  note_stay(first, loan.allocation.empty() ? first : loan.allocation, loan.machine);
  if (have_ranks_begun_on(spec, loan.machine)) note_files_taken_along(spec, loan.machine, role);
}

void cancel(const Lender::Loan& loan) {
  const Result<> ended = scheduler::end_allocations({loan.allocation});
  if (ended) return say("handed {} back to Slurm", loan.machine);
  say("cannot give {} back yet: {}", loan.machine, ended.error().message);
}

class SlurmLender : public Lender, private agent::Driver<MemberRequests> {
 public:
  SlurmLender(net::Loop& loop, const protocol::JobSpec& spec, std::function<void(NodeId)> hand_back)
      : Driver(loop, spec), spec_(spec), hand_back_(std::move(hand_back)), worker_(loop) {}

  void ask(const protocol::borrow::Ask& wish, std::function<void(Result<Loan>)> done) override {
    answers_[wish.role] = std::move(done);
    apply([&](MemberRequests& requests, Instant) { requests.ask(wish); });
  }

  void withdraw(const std::string& role) override {
    apply([&](MemberRequests& requests, Instant) { requests.withdraw(role); });
  }

  // The first allocation shrinks only with --hand-back, and dismisses its agents by itself.
  void may_dismiss(NodeId node, std::function<void(bool)> done) override {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    if (!machine.allocation.empty()) return done(true);
    if (!spec_.rejoin_config.hand_back) return done(false);
    readers_.emplace_back([=, this, name = machine.name](const Result<Roster>& now) {
      const bool is_same = now && spec_.nodes[node].name == name;
      if (is_same && now->first.contains(name)) hand_back_(node);
      done(is_same && !now->first.contains(name));
    });
    apply([](MemberRequests& requests, Instant) { requests.look(); });
  }

  // The machine of a role without ranks is left to the runs that have some, and to the tender.
  bool may_release(NodeId node) const override {
    return std::ranges::any_of(spec_.first_nodes, [&](NodeId first) {
      return spec_.nodes[first].role == spec_.nodes[node].role;
    });
  }

  void note_joined(const Loan& loan) override {
    has_borrowed_ = true;
    machine_.note_joined(loan.allocation);
  }

  void note_leaving(const Loan& loan) override { machine_.note_leaving(loan.allocation); }

  void note_unfit(const std::string& machine) override {
    if (const auto noted = add_to_role_record(spec_.agents.allocation, RoleRecord::unfit(machine));
        !noted)
      say("{}", noted.error().message);
  }

  // Without `turn` a run may begin there, so the lender then first looks whether one has.
  void release(const Loan& loan, bool has_joined, const std::string& role,
               std::shared_ptr<const void> turn) override {
    if (has_joined) {
      worker_.run([spec = spec_, loan, role, turn] {
        note_departure(spec, loan, role);
        if (turn && !loan.allocation.empty()) cancel(loan);
      });
    }
    if (loan.allocation.empty()) return;
    if (!turn) act(MemberRequests::EndUnused{{loan.allocation}});
    apply([&](MemberRequests& requests, Instant now) { requests.release(loan.allocation, now); });
  }

  // Later runs of the script need only the members whose role has left the first allocation.
  void finish() override {
    *is_finishing_ = true;
    worker_.wait();
    if (!has_borrowed_ || !scheduler::allocation_of_ferry_sbatch().empty()) return;
    if (const auto ended = end_unused(spec_.agents, std::nullopt); !ended)
      note_failure_to_cancel(ended.error());
  }

 private:
  struct Queue {
    Roster roster;
    std::set<std::string> unfit;
  };

  void perform(Action& action) override {
    std::visit([this](auto& kind) { act(std::move(kind)); }, action);
  }

  // At the job's end, only what gives machines back is still carried out.
  template <class Work, class Done>
  void unless_finishing(Work work, Done done) {
    worker_.run(
        [work = std::move(work), is_finishing = is_finishing_]() -> decltype(work()) {
          if (*is_finishing) return fail("the job has ended");
          return work();
        },
        std::move(done));
  }

  void answer(const std::string& role, const Result<Loan>& loan) {
    answers_.extract(role).mapped()(loan);
  }

  void act(MemberRequests::ReadQueue) {
    unless_finishing(
        [first = spec_.agents.allocation]() -> Result<Queue> {
          const Roster roster = FERRY_TRY(scheduler::read_roster(first));
          return Queue{roster, machines_to_exclude(first, roster)};
        },
        [this](const Result<Queue>& queue) {
          const Result<Roster> roster = queue.map([](const Queue& read) { return read.roster; });
          apply([&](MemberRequests& requests, Instant now) {
            requests.on_queue(roster, queue ? queue->unfit : std::set<std::string>(), now);
          });
          for (const auto& reader : std::exchange(readers_, {})) reader(roster);
        });
  }

  void act(MemberRequests::Submit submit) {
    has_borrowed_ = true;
    const scheduler::Request request{.excluded = submit.excluded,
                                     .constraint = spec_.rejoin_config.constraint,
                                     .cpus = spec_.nodes[submit.wish.node].allocated_cpus,
                                     .options = spec_.rejoin_config.sbatch_options};
    const std::size_t peers = submit.roster.members.size() + answers_.size();
    unless_finishing(
        [first = spec_.agents.allocation, submit, request, peers] {
          return scheduler::request_member(first, submit.roster, submit.wish.role, request, peers);
        },
        [this, wish = submit.wish](const Result<std::string>& id) {
          apply([&](MemberRequests& requests, Instant now) {
            requests.on_submitted(wish.role, id, now);
          });
          if (id) say("asked Slurm for a node in place of {}, as job {}", wish.name, *id);
          answer(wish.role,
                 id ? fail("") : fail("Slurm refuses the request: {}", id.error().message));
        });
  }

  void act(MemberRequests::Offer offer) {
    unless_finishing(
        [first = spec_.agents.allocation, member = offer.member, job = spec_.id]() -> Result<Loan> {
          if (!clear_old_files(first, member, job)) return fail("");
          return Loan{member.node, member.allocation};
        },
        [this, member = offer.member](const Result<Loan>& loan) {
          if (!loan) release({member.node, member.allocation}, false, member.role, nullptr);
          answer(member.role, loan);
        });
  }

  void act(const MemberRequests::Refuse& refuse) { answer(refuse.role, fail("{}", refuse.reason)); }

  void act(MemberRequests::Exclude order) {
    unless_finishing([order] { return scheduler::exclude_from(order.member, order.excluded); },
                     [this, role = order.member.role](const Result<>& excluded) {
                       if (!excluded) machine_.on_exclusion_failed(role);
                     });
  }

  void act(MemberRequests::EndDoubles order) {
    worker_.run([order] { return scheduler::end_allocations(order.allocations); },
                [](const Result<>& ended) { ended.map_error(note_failure_to_cancel); });
  }

  void act(MemberRequests::EndUnused order) {
    worker_.run([agents = spec_.agents, order] { return end_unused(agents, order.allocations); },
                [this](const Result<std::vector<std::string>>& in_use) {
                  if (!in_use) return note_failure_to_cancel(in_use.error());
                  for (const std::string& allocation : *in_use) machine_.on_in_use(allocation);
                });
  }

  const protocol::JobSpec& spec_;
  std::function<void(NodeId)> hand_back_;
  std::map<std::string, std::function<void(Result<Loan>)>> answers_;  // that are owed, by role
  std::vector<std::function<void(const Result<Roster>&)>> readers_;   // of the next queue
  bool has_borrowed_ = false;                                         // or has asked to
  std::shared_ptr<std::atomic_bool> is_finishing_ = std::make_shared<std::atomic_bool>();
  net::Worker worker_;
};

}  // namespace

std::unique_ptr<Lender> make_slurm_lender(net::Loop& loop, const protocol::JobSpec& spec,
                                          std::function<void(NodeId)> hand_back) {
  return std::make_unique<SlurmLender>(loop, spec, std::move(hand_back));
}

}  // namespace ferry::cli
