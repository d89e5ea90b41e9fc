// ferry attach: becomes the launcher of a job that is running, or that has ended with none.
#include "agent/daemon/request.h"
#include "cli/foreground.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

constexpr Duration answer_timeout = 30s;

struct Options {
  std::string job;
  bool tag_output = false;
};

Result<protocol::JobSpec> fetch_spec(const Contact& contact) {
  net::Loop loop;
  Result<protocol::JobSpec> spec;
  net::Pending question;
  const auto hear = [&](Result<agent::Response> response) {
    auto* answer = response ? std::get_if<protocol::JobSpec>(&response->reply) : nullptr;
    spec = fail("job {} is not running any more", contact.name);
    if (answer != nullptr) spec = std::move(*answer);
    loop.stop();
  };
  const net::Pending search = reach_any_agent(loop, contact, [&](Result<Reached> reached) {
    if (!reached) {
      spec = tl::unexpected(reached.error());
      return loop.stop();
    }
    question = agent::request(loop, contact.nodes[reached->node].address, contact.credentials,
                              protocol::AskSpec{}, answer_timeout, hear);
  });
  loop.run();
  return spec;
}

Result<int> attach(const Options& options) {
  const Contact contact = FERRY_TRY(find_job(options.job));
  protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact));
  const Incarnation predecessor = FERRY_TRY(inquire(contact)).facts.launcher;
  spec.tag_output |= options.tag_output;

  net::Loop loop;
  Foreground foreground(loop, spec, contact.credentials, predecessor);
  const net::Signals signals =
      Foreground::catch_signals(loop, [&](int number) { foreground.take_signal(number); });
  return foreground.follow();
}

}  // namespace

Action declare_attach(Syntax& syntax) {
  const auto options = std::make_shared<Options>();
  syntax.job_option(options->job);
  syntax.flag("-l,--tag-output", options->tag_output, "Begin each line with its rank");
  return [options]() -> Result<int> {
    const Result<int> outcome = attach(*options);
    return outcome ? *outcome : give_up(protocol::exit_stopped_by_ferry, outcome.error());
  };
}

}  // namespace ferry::cli
