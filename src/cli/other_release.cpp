#include "cli/other_release.h"

#include <algorithm>

#include "base/installation.h"
#include "base/json.h"
#include "base/timeouts/commands.h"
#include "net/run_program.h"
#include "protocol/release.h"

namespace ferry::cli {
namespace {

Result<std::string> ask_status(const Contact& job, Instant limit) {
  net::Loop loop;
  net::Timer patience(loop);
  return await<std::string>(loop, [&](auto done) {
    patience.at(limit, [done] { done(fail("its release of ferry does not answer")); });
    return net::run_program(
        loop,
        {own_executable(), "status", "--json", "--job", agent::format_job_id(job.credentials.job)},
        done);
  });
}

}  // namespace

bool is_of_other_release(const Contact& job) {
  return !job.release.empty() && job.release != protocol::release_name();
}

// A silent node gets only half of the time that is left.
bool is_served_by_other_release(const Contact& job, Instant limit) {
  return is_of_other_release(job) && std::ranges::any_of(job.all_nodes(), [&](NodeId node) {
           const Instant halfway = limit == never ? never : limit - (limit - Clock::now()) / 2;
           net::Loop loop;
           const auto reached = await<Reached>(
               loop, [&](auto done) { return reach_agent(loop, job, {node}, done, halfway); });
           return !reached && reached.error().error_number == EPROTONOSUPPORT;
         });
}

bool answers_in_other_release(const Contact& job) {
  return is_of_other_release(job) && ask_status(job, Clock::now() + timeouts::agent_ping / 2);
}

Result<bool> has_ended_in_other_release(const Contact& job) try {
  const std::string text = FERRY_TRY(ask_status(job, Clock::now() + timeouts::status_any));
  const Json state = Json::parse(text).at("state");
  return state == "finished" || state == "failed";
} catch (const Json::exception& error) {
  return fail("cannot read its status: {}", error.what());
}

Result<bool> is_drained_in_other_release(const Contact& job, NodeId node, Instant limit) try {
  const std::string text = FERRY_TRY(ask_status(job, limit));
  return Json::parse(text).at("nodes").at(node).at("state") == "drained";
} catch (const Json::exception& error) {
  return fail("cannot read its status: {}", error.what());
}

}  // namespace ferry::cli
