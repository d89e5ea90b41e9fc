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
                     std::unique_ptr<Lender> lender, net::Task on_change)
    : loop_(loop),
      spec_(spec),
      contact_(contact),
      lender_(std::move(lender)),
      on_change_(std::move(on_change)),
      borrower_(spec, spec.rejoin_config.release_command.empty()),
      programs_(loop),
      soon_(loop) {}

void Borrowing::on_view(std::span<const protocol::NodeView> views) {
  if (!views.empty()) in_touch_.clear();
  for (NodeId node = 0; node < views.size(); ++node) {
    if (views[node].in_touch) in_touch_.insert(node);
  }
  give_up_.on_view(views);
  borrower_.on_view(views, Clock::now());
  perform_soon();
}

void Borrowing::perform_soon() {
  soon_.after(0s, [this] {
    for (const borrow::Action& action : borrower_.take_actions())
      std::visit([this](const auto& kind) { perform(kind); }, action);
  });
}

void Borrowing::perform(const borrow::Ask& ask) {
  lender_->ask(ask, [this, role = ask.role](const Result<Lender::Loan>& loan) {
    if (loan) offers_[role] = {*loan};
    loan ? borrower_.on_offer(role)
         : borrower_.on_refusal(role, loan.error().message, Clock::now());
    perform_soon();
  });
}

// A machine that has got the place stays the job's, even if its agent has then failed. It is given
// back like any node that is lost. A command may also name a host that the job has already.
void Borrowing::release_unless_joined(const std::string& role, const Offer& offer) {
  const auto& [loan, place] = offer;
  const bool has_place = place && spec_.nodes[place->first].generation() != place->second;
  const bool is_own = std::ranges::count(spec_.nodes, loan.machine, &protocol::NodeSpec::name) > 0;
  if (!has_place && !(is_own && loan.allocation.empty())) lender_->release(loan, false, role);
}

// Such a machine may have got its place, and so the files of a role, in the job's last moment.
void Borrowing::finish() {
  for (const auto& [role, offer] : offers_) {
    if (offer.loan.allocation.empty())
      say("{} was borrowed as the job ended, and is not released", offer.loan.machine);
  }
  lender_->finish();
}

void Borrowing::perform(const borrow::Join& join) {
  const Lender::Loan loan = offers_.at(join.role).loan;
  offers_.at(join.role).place = {join.place, spec_.nodes[join.place].generation()};
  const auto hear = [=, this](const Result<std::string>& output) {
    on_change_();
    if (output) {
      offers_.erase(join.role);
      say("borrowed {} in place of {}", loan.machine, join.name);
      lender_->note_joined();
      record_successor(spec_, join.role);
      return borrower_.on_joined(join.role, Clock::now());
    }
    release_unless_joined(join.role, offers_.extract(join.role).mapped());
    const std::vector<std::string_view> lines = split(output.error().message, "\n");
    std::string_view why = lines.empty() ? "" : lines.back();
    if (why.starts_with("ferry: ")) why.remove_prefix(why.find(' ') + 1);
    borrower_.on_refusal(join.role, fmt::format("{} cannot join: {}", loan.machine, why),
                         Clock::now());
    perform_soon();
  };
  programs_.run({own_executable(), "replace", "--job", agent::format_job_id(spec_.id),
                 fmt::format("--borrowed={},{},{}", join.like, join.place, loan.allocation), "--",
                 loan.machine},
                hear);
}

// The agent goes first, since it could be undrained at any time.
void Borrowing::perform(const borrow::GiveBack& give_back) {
  const NodeId node = give_back.node;
  if (spec_.nodes[node].is_vacant() || !lender_->may_dismiss(node)) return end_give_back(node);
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
  const auto leave = [this, node](bool releases) {
    if (const Result<> left = vacate(node, releases); !left)
      log_info("borrow: {}", left.error().message);
    end_give_back(node);
  };
  if (!lender_->may_release(node)) return leave(false);
  give_up_.examine({node}, [this, node, leave](const GiveUp::Verdict& verdict) {
    if (!verdict.free.empty()) return leave(true);
    const std::string& why = verdict.kept.at(node);
    if (!why.empty() && why != why_kept_[node])
      say("{} is empty, but cannot be given back yet: {}", spec_.nodes[node].name, why);
    why_kept_[node] = why;
    end_give_back(node);
  });
}

// The root refuses once the job has ended. Its files may then be on their way to this machine.
// Another watch may have vacated the place meanwhile, and has then released the machine.
Result<> Borrowing::vacate(NodeId node, bool releases) {
  const protocol::NodeSpec machine = spec_.nodes[node];
  if (machine.is_vacant()) return {};
  if (releases) FERRY_TRY(record_departure(spec_, node));
  FERRY_TRY(vacate_place(contact_, node, machine));
  why_kept_.erase(node);
  if (releases) {
    record_successor(spec_, machine.role, node);
    lender_->release({machine.name, machine.allocation}, true, machine.role);
  }
  on_change_();
  return {};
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
