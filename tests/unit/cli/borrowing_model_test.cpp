// A watch's three machines, against a Slurm and a root whose every call can fail, hang, or succeed
// without an answer. Nodes get notices at random, and the pool is smaller than the job.
#include <gmock/gmock.h>

#include <random>

#include "base/overloaded.h"
#include "base/timeouts/rejoin.h"
#include "cli/watch/member_requests.h"
#include "protocol/borrow/roles.h"

namespace ferry::cli {
namespace {

namespace borrow = protocol::borrow;
using borrow::Changes;
using protocol::Cordon;

constexpr NodeId role_count = 6;
constexpr int free_machines = 3;

class BorrowingModel {
 public:
  explicit BorrowingModel(std::uint64_t seed) : random_(seed) {}

  void run() {
    for (const Instant end = now_ + 10min; now_ < end;) step();
    is_calm_ = true;
    for (const Instant end = now_ + 10min; now_ < end;) step();
    std::set<std::string> in_job;
    for (NodeId node = 0; node < job_.node_count(); ++node) {
      if (job_.nodes[node].is_vacant()) continue;
      in_job.insert(job_.nodes[node].allocation);
      EXPECT_EQ(views_[node].report.cordon, Cordon::open) << "a node is still leaving";
    }
    std::set<std::string> in_queue;
    for (const scheduler::Member& member : queue_) in_queue.insert(member.allocation);
    EXPECT_EQ(in_queue, in_job);
    EXPECT_EQ(in_job.size(), role_count);
  }

  int moves = 0;

 private:
  enum class Fate : std::uint8_t { succeeds, fails, hangs, has_no_answer };

  Fate draw_fate() { return is_calm_ || chance(70) ? Fate::succeeds : Fate(1 + random_() % 3); }
  static bool has_effect(Fate fate) {
    return fate == Fate::succeeds || fate == Fate::has_no_answer;
  }
  bool chance(unsigned percent) { return random_() % 100 < percent; }
  void after(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  // The lender's worker makes one call at a time.
  void call_slurm(const std::function<void(Fate)>& call) {
    const Fate fate = draw_fate();
    worker_free_at_ = std::max(worker_free_at_, now_) + (fate == Fate::hangs ? 20s : 100ms);
    after(worker_free_at_ - now_, [=] { call(fate); });
  }

  protocol::JobSpec make_job() {
    protocol::JobSpec spec;
    for (NodeId node = 0; node < role_count; ++node) {
      const std::string name = fmt::format("m{}", node);
      spec.nodes.push_back({.name = name, .slots = 1, .allocation = std::to_string(++last_id_)});
      spec.first_nodes.push_back(node);
      queue_.push_back({spec.nodes.back().allocation, name, name});
      views_.push_back({{.node = node, .ranks = {{node}}}, true});
    }
    borrow::add_vacant_places(spec);
    views_.resize(spec.node_count());
    return spec;
  }

  void step() {
    now_ += 100ms;
    while (!events_.empty() && events_.begin()->first <= now_) {
      events_.extract(events_.begin()).mapped()();
      serve();
    }
    requests_.tick(now_);
    if ((now_ - Instant()) % 1s == 0s) {
      start_members();
      advance_drains();
      if (has_effect(draw_fate())) protocol::ledger::take_later_machines(job_.nodes, spec_.nodes);
      if (has_effect(draw_fate())) borrower_.on_view(views_, now_);
      changes_.repeat();
    }
    serve();
  }

  void start_members() {
    for (scheduler::Member& member : queue_) {
      for (NodeId index = 0; member.node.empty() && index < role_count + free_machines; ++index) {
        const std::string name = fmt::format("m{}", index);
        if (std::ranges::count(queue_, name, &scheduler::Member::node) == 0 &&
            std::ranges::count(excluded_[member.allocation], name) == 0 && chance(50))
          member.node = name;
      }
    }
  }

  void advance_drains() {
    const bool is_storm = !is_calm_ && random_() % 200 == 0;
    for (NodeId node = 0; node < job_.node_count(); ++node) {
      protocol::NodeSummary& report = views_[node].report;
      if (report.ranks.empty()) continue;
      if (is_storm || (!is_calm_ && chance(2))) report.awaits_machine = !report.awaits_machine;
      report.cordon = report.awaits_machine ? Cordon::draining : Cordon::open;
      for (NodeId other = 0; report.awaits_machine && other < job_.node_count(); ++other) {
        if (!job_.share_a_role(node, other) || !views_[other].in_touch ||
            views_[other].report.cordon != Cordon::open)
          continue;
        views_[other].report.ranks = std::exchange(report.ranks, {});
        report.awaits_machine = false;
        report.cordon = Cordon::drained;
        ++moves;
      }
    }
  }

  bool is_in_job(const std::string& allocation) const {
    return std::ranges::count(job_.nodes, allocation, &protocol::NodeSpec::allocation) > 0;
  }

  void cancel(const std::set<std::string>& allocations) {
    call_slurm([=, this](Fate fate) {
      for (const std::string& id : allocations) EXPECT_FALSE(is_in_job(id)) << id;
      if (!has_effect(fate)) return;
      std::erase_if(queue_,
                    [&](const auto& each) { return allocations.contains(each.allocation); });
    });
  }

  void release(const std::string& allocation) {
    EXPECT_TRUE(released_.insert(allocation).second) << allocation << " is released twice";
    cancel({allocation});
    requests_.release(allocation, now_);
  }

  void serve() {
    const auto act_on = [this](const auto& actions) {
      for (const auto& action : actions)
        std::visit([this](const auto& it) { this->act(it); }, action);
      return !actions.empty();
    };
    while (act_on(changes_.take_actions()) || act_on(borrower_.take_actions()) ||
           act_on(requests_.take_actions())) {
    }
  }

  void act(const borrow::Ask& ask) { requests_.ask(ask); }
  void act(const borrow::Withdraw& withdraw) { requests_.withdraw(withdraw.role); }
  void act(const borrow::Tell&) {}
  void act(const borrow::Retire& retire) {
    protocol::NodeSummary& report = views_[retire.node].report;
    if (report.ranks.empty() && has_effect(draw_fate())) report.cordon = Cordon::drained;
  }

  // A machine that has its place without an answer may lack its agent.
  void act(const borrow::Join& join) {
    const borrow::Loan loan = offers_.extract(join.role).mapped();
    EXPECT_FALSE(released_.contains(loan.allocation));
    changes_.on_join_begun(join, loan);
    const Fate fate = draw_fate();
    after(fate == Fate::hangs ? 30s : 1s, [=, this] {
      protocol::NodeSpec& place = job_.nodes[join.place];
      const bool enters = has_effect(fate) && place.is_vacant() && !is_in_job(loan.allocation);
      if (enters) {
        std::vector<protocol::FormerMachine> former = place.former;
        former.push_back({"", now_ - Instant()});
        place = {.name = loan.machine, .slots = 1, .allocation = loan.allocation};
        place.role = join.role;
        place.former = former;
        views_[join.place] = {{.node = join.place}, fate == Fate::succeeds || chance(50)};
      }
      const bool has_joined = enters && fate == Fate::succeeds;
      changes_.on_join_ended(join.role, has_joined ? std::nullopt : std::optional("why"));
    });
  }

  void act(const borrow::GiveBack& give_back) {
    const NodeId node = give_back.node;
    EXPECT_THAT(views_[node].report.ranks, testing::IsEmpty());
    if (!has_effect(draw_fate())) return borrower_.on_give_back_ended(node, now_);
    views_[node].in_touch = false;
    requests_.note_leaving(spec_.nodes[node].allocation);
    changes_.vacate(node, now_ - Instant());
  }

  void act(const Changes::BeginRound& round) {
    std::set<NodeId> accepted;
    for (const protocol::ledger::Replacement& order : round.vacated) {
      const Fate fate = draw_fate();
      if (!has_effect(fate) || !protocol::ledger::apply(order, job_.nodes)) continue;
      views_[order.node] = {{.node = order.node}};
      if (fate == Fate::succeeds) accepted.insert(order.node);
    }
    const Fate fate = draw_fate();
    after(fate == Fate::hangs ? 15s : 200ms, [=, this, machines = job_.nodes] {
      if (fate == Fate::succeeds) protocol::ledger::take_later_machines(machines, spec_.nodes);
      for (const protocol::ledger::Replacement& order : round.vacated) {
        if (accepted.contains(order.node)) protocol::ledger::apply(order, spec_.nodes);
      }
      changes_.on_round_ended(accepted, fate == Fate::succeeds);
    });
  }

  void act(const Changes::Joined& joined) {
    requests_.note_joined(joined.loan.allocation);
    borrower_.on_joined(joined.join.role, now_);
  }
  void act(const Changes::NotJoined& failure) {
    if (failure.is_to_release) release(failure.loan.allocation);
    borrower_.on_refusal(failure.join.role, failure.why, now_);
  }
  void act(const Changes::Left& left) {
    release(left.machine.allocation);
    borrower_.on_give_back_ended(left.node, now_);
  }
  void act(const Changes::NotLeft& stays) { borrower_.on_give_back_ended(stays.node, now_); }

  void act(MemberRequests::ReadQueue) {
    call_slurm([this](Fate fate) {
      const scheduler::Roster roster{.has_first = true, .members = queue_};
      std::set<std::string> taken;
      for (const scheduler::Member& member : queue_) taken.insert(member.node);
      requests_.on_queue(fate == Fate::succeeds ? Result<scheduler::Roster>(roster) : fail("why"),
                         taken, now_);
    });
  }

  // A request without an answer may reach the queue long after its command has ended.
  void act(const MemberRequests::Submit& submit) {
    call_slurm([=, this](Fate fate) {
      const std::string id = std::to_string(++last_id_);
      excluded_[id] = submit.excluded;
      const auto enter = [=, this] { queue_.push_back({id, submit.wish.role}); };
      if (fate == Fate::succeeds) enter();
      if (fate == Fate::has_no_answer) after(random_() % 60 * 1s, enter);
      requests_.on_submitted(submit.wish.role,
                             fate == Fate::succeeds ? Result<std::string>(id) : fail("why"), now_);
      borrower_.on_refusal(submit.wish.role, "", now_);
    });
  }

  void act(const MemberRequests::Offer& offer) {
    call_slurm([this, member = offer.member](Fate) {
      offers_[member.role] = {member.node, member.allocation};
      borrower_.on_offer(member.role);
    });
  }

  void act(const MemberRequests::Refuse& refuse) {
    borrower_.on_refusal(refuse.role, refuse.reason, now_);
  }

  void act(const MemberRequests::Exclude& order) {
    call_slurm([=, this](Fate fate) {
      if (has_effect(fate)) excluded_[order.member.allocation] = order.excluded;
      if (fate != Fate::succeeds) requests_.on_exclusion_failed(order.member.role);
    });
  }

  void act(const MemberRequests::EndDoubles&) { FAIL() << "the model's members have whole nodes"; }
  void act(const MemberRequests::EndUnused& order) { cancel(order.allocations); }

  std::mt19937_64 random_;
  Instant now_;
  bool is_calm_ = false;
  std::multimap<Instant, std::function<void()>> events_;

  // Slurm.
  int last_id_ = 0;
  std::vector<scheduler::Member> queue_;
  std::map<std::string, std::vector<std::string>> excluded_;
  Instant worker_free_at_;

  // The job, as its root has it.
  std::vector<protocol::NodeView> views_;
  protocol::JobSpec job_ = make_job();

  // The watch.
  protocol::JobSpec spec_ = job_;
  borrow::Borrower borrower_{spec_, false};
  Changes changes_{spec_};
  MemberRequests requests_{spec_};
  std::map<std::string, borrow::Loan> offers_;
  std::set<std::string> released_;
};

TEST(BorrowingModel, EachMachineIsInTheJobOrIsReleasedOnceAndEveryDrainGetsOne) {
  int moves = 0;
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BorrowingModel model(seed);
    model.run();
    moves += model.moves;
  }
  EXPECT_GT(moves, 300 * role_count);
}

}  // namespace
}  // namespace ferry::cli
