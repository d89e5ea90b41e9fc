#include "cli/watch/borrowing.h"

#include "agent/request.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "cli/rejoin/replacement.h"

namespace ferry::cli {

namespace borrow = protocol::borrow;

Borrowing::Borrowing(net::Loop& loop, const protocol::JobSpec& spec, const Contact& contact,
                     std::unique_ptr<Lender> lender, OnMachines on_machines)
    : loop_(loop),
      spec_(spec),
      contact_(contact),
      lender_(std::move(lender)),
      on_machines_(std::move(on_machines)),
      borrower_(spec, spec.rejoin_config.release_command.empty()),
      programs_(loop),
      soon_(loop) {}

void Borrowing::on_view(std::span<const protocol::NodeView> views) {
  if (is_finishing_) return;
  if (!views.empty()) in_touch_.clear();
  for (NodeId node = 0; node < views.size(); ++node) {
    if (views[node].in_touch) in_touch_.insert(node);
  }
  give_up_.on_view(views);
  borrower_.on_view(views, Clock::now());
  changes_.repeat();
  perform_soon();
}

void Borrowing::perform_soon() {
  soon_.after(0s, [this] {
    if (is_finishing_) return;
    for (const Changes::Action& action : changes_.take_actions())
      std::visit([this](const auto& kind) { perform(kind); }, action);
    for (const borrow::Action& action : borrower_.take_actions())
      std::visit([this](const auto& kind) { perform(kind); }, action);
  });
}

void Borrowing::perform(const borrow::Ask& ask) {
  lender_->ask(ask, [this, role = ask.role](const Result<Lender::Loan>& loan) {
    if (loan) offers_[role] = *loan;
    loan ? borrower_.on_offer(role)
         : borrower_.on_refusal(role, loan.error().message, Clock::now());
    perform_soon();
  });
}

// A machine that is joining may have got its place, and so the files of a role, in the job's last
// moment.
void Borrowing::finish() {
  is_finishing_ = true;
  worker_.wait();
  end_round();
  for (const Changes::Action& action : changes_.take_actions()) {
    if (!std::holds_alternative<Changes::BeginRound>(action))
      std::visit([this](const auto& kind) { perform(kind); }, action);
  }
  std::vector<Lender::Loan> loans = changes_.joining();
  for (const auto& [role, loan] : offers_) loans.push_back(loan);
  for (const Lender::Loan& loan : loans) {
    if (loan.allocation.empty())
      say("{} was borrowed as the job ended, and is not released", loan.machine);
  }
  lender_->finish();
}

void Borrowing::perform(const borrow::Join& join) {
  const Lender::Loan loan = offers_.extract(join.role).mapped();
  changes_.on_join_begun(join, loan);
  programs_.run({own_executable(), "replace", "--job", agent::format_job_id(spec_.id),
                 fmt::format("--borrowed={},{},{}", join.like, join.place, loan.allocation), "--",
                 loan.machine},
                [this, role = join.role](const Result<std::string>& output) {
                  changes_.on_join_ended(
                      role, output ? std::nullopt : std::optional(output.error().message));
                  perform_soon();
                });
}

void Borrowing::perform(const Changes::Joined& joined) {
  say("borrowed {} in place of {}", joined.loan.machine, joined.join.name);
  lender_->note_joined(joined.loan);
  record_successor(spec_, joined.join.role);
  borrower_.on_joined(joined.join.role, Clock::now());
}

void Borrowing::perform(const Changes::NotJoined& failure) {
  const auto& [join, loan, output, is_to_release] = failure;
  if (is_to_release) lender_->release(loan, false, join.role, nullptr);
  const std::vector<std::string_view> lines = split(output, "\n");
  std::string_view why = lines.empty() ? "" : lines.back();
  if (why.starts_with("ferry: ")) why.remove_prefix(why.find(' ') + 1);
  borrower_.on_refusal(join.role, fmt::format("{} cannot join: {}", loan.machine, why),
                       Clock::now());
}

void Borrowing::perform(const Changes::BeginRound& begin) {
  round_ = std::make_shared<Round>();
  worker_.run(
      [round = round_, contact = contact_, vacated = begin.vacated]() -> Result<> {
        round->accepted = vacate_places(contact, vacated);
        round->machines = FERRY_TRY(fetch_spec_of_root(contact)).nodes;
        return {};
      },
      [this](const Result<>& ended) {
        if (!ended) log_info("borrow: {}", ended.error().message);
        end_round();
        perform_soon();
      });
}

void Borrowing::end_round() {
  const std::shared_ptr<Round> round = std::exchange(round_, nullptr);
  if (!round) return;
  std::vector<protocol::NodeSpec> machines = round->machines.value_or(spec_.nodes);
  std::set<NodeId> accepted;
  for (const protocol::ledger::Replacement& vacated : round->accepted) {
    protocol::ledger::apply(vacated, machines);
    accepted.insert(vacated.node);
  }
  on_machines_(machines);
  changes_.on_round_ended(accepted, round->machines.has_value());
  // The job may have ended, and its launcher then needs the roles.
  for (auto& [node, departure] : departures_) {
    if (!round->machines && !accepted.contains(node)) departure.turn.reset();
  }
}

void Borrowing::perform(const borrow::GiveBack& give_back) {
  const NodeId node = give_back.node;
  if (spec_.nodes[node].is_vacant()) return end_give_back(node);
  lender_->may_dismiss(node, [this, node](bool may) { may ? dismiss(node) : end_give_back(node); });
}

// The agent goes first, since it could be undrained at any time.
void Borrowing::dismiss(NodeId node) {
  dismissals_[node] = agent::request(
      loop_, spec_.nodes[node].address, contact_.credentials, protocol::Dismiss{},
      timeouts::agent_dismissal, [this, node](const Result<agent::Response>& answer) {
        if (answer ? !std::holds_alternative<protocol::Accepted>(answer->reply)
                   : in_touch_.contains(node))
          return end_give_back(node);
        give_up(node);
      });
}

void Borrowing::give_up(NodeId node) {
  if (!lender_->may_release(node)) return vacate(node, {});
  give_up_.examine({node}, [this, node](const GiveUp::Verdict& verdict) {
    if (!verdict.free.empty()) return vacate(node, {true, verdict.turn});
    const std::string& why = verdict.kept.at(node);
    if (!why.empty() && why != why_kept_[node])
      say("{} is empty, but cannot be given back yet: {}", spec_.nodes[node].name, why);
    why_kept_[node] = why;
    end_give_back(node);
  });
}

// The root refuses once the job has ended. Its files may then be on their way to this machine.
void Borrowing::vacate(NodeId node, Departure departure) {
  const protocol::NodeSpec& machine = spec_.nodes[node];
  if (departure.releases && !machine.is_vacant()) {
    if (const Result<> recorded = record_departure(spec_, node); !recorded) {
      log_info("borrow: {}", recorded.error().message);
      return end_give_back(node);
    }
    lender_->note_leaving({machine.name, machine.allocation});
  }
  departures_[node] = std::move(departure);
  changes_.vacate(node, unix_time());
  perform_soon();
}

void Borrowing::perform(const Changes::Left& left) {
  const auto& [node, machine] = left;
  const Departure departure = departures_[node];
  why_kept_.erase(node);
  if (departure.releases) {
    record_successor(spec_, machine.role, node);
    lender_->release({machine.name, machine.allocation}, true, machine.role, departure.turn);
  }
  perform(Changes::NotLeft{node});
}

void Borrowing::perform(const Changes::NotLeft& stays) {
  departures_.erase(stays.node);
  end_give_back(stays.node);
}

void Borrowing::end_give_back(NodeId node) {
  borrower_.on_give_back_ended(node, Clock::now());
}

void Borrowing::perform(const borrow::Retire& retire) {
  if (retire.is_unfit) {
    say("{} cannot take the ranks for which it was borrowed, so another is asked for",
        spec_.nodes[retire.node].name);
    lender_->note_unfit(spec_.nodes[retire.node].name);
  }
  programs_.run(
      {own_executable(), "drain", "--job", agent::format_job_id(spec_.id), "--stay-on", "--reason",
       "it was borrowed for a drain that does not use it", spec_.nodes[retire.node].name},
      [](const auto&) {});
}

void Borrowing::perform(const borrow::Tell& tell) {
  say("{}", tell.line);
}

}  // namespace ferry::cli
