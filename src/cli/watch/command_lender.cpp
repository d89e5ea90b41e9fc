#include "agent/contact.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/watch/lender.h"

namespace ferry::cli {
namespace {

constexpr std::string_view answer_mark = "\nferry-host:";

class CommandLender : public Lender {
 public:
  CommandLender(net::Loop& loop, const protocol::JobSpec& spec)
      : loop_(loop), spec_(spec), programs_(loop) {}

  // What the command prints on its standard error is no part of its answer.
  void ask(const protocol::borrow::Ask& wish, std::function<void(Result<Loan>)> done) override {
    const std::string script = fmt::format(
        R"(host=$(/bin/sh -c "$0") || {{ status=$?; echo "$host"; exit $status; }}; echo "{}$host")",
        answer_mark);
    Request& request = requests_.try_emplace(wish.role, loop_).first->second;
    request.node = wish.name;
    const auto end = [this, role = wish.role, done](const Result<Loan>& answer) {
      requests_.erase(role);
      done(answer);
    };
    const auto hear = [end, &request](const Result<std::string>& output) {
      request.timer.after(0s, [end, output] { end(read_answer(output)); });
    };
    request.program = scheduler::output_of(
        shell(wish.name, {script, spec_.rejoin_config.borrow_command}))(loop_, hear);
    request.timer.after(timeouts::borrow_command, [end, &request] {
      say_it_is_cut_off(request);
      end(fail("--borrow-command has not ended in {:g} s", to_seconds(timeouts::borrow_command)));
    });
  }

  bool may_release(NodeId) const override { return !spec_.rejoin_config.release_command.empty(); }

  void release(const Loan& loan, bool, const std::string&, std::shared_ptr<const void>) override {
    if (spec_.rejoin_config.release_command.empty()) return;
    ++releases_;
    programs_.run(shell(loan.machine, {spec_.rejoin_config.release_command}),
                  [this, name = loan.machine](const Result<std::string>& output) {
                    if (!output)
                      say("--release-command has failed for {}: {}", name, output.error().message);
                    if (--releases_ == 0 && is_finishing_) loop_.stop();
                  });
  }

  void finish() override {
    for (const auto& [role, request] : requests_) say_it_is_cut_off(request);
    requests_.clear();
    is_finishing_ = true;
    while (releases_ > 0) loop_.run();
  }

 private:
  struct Request {
    explicit Request(net::Loop& loop) : timer(loop) {}

    std::string node;
    net::Pending program;
    net::Timer timer;
  };

  static void say_it_is_cut_off(const Request& request) {
    say("--borrow-command for {} is killed; release any machine that it has started", request.node);
  }

  static Result<Loan> read_answer(const Result<std::string>& output) {
    if (!output) {
      const std::vector<std::string_view> lines = split(output.error().message, "\n");
      return fail("--borrow-command has failed{}{}", lines.empty() ? "" : ": ",
                  lines.empty() ? "" : lines.back());
    }
    const std::string answer = output->substr(output->rfind(answer_mark) + answer_mark.size());
    const std::vector<std::string_view> lines = split(answer, "\r\n");
    if (lines.empty()) return fail("--borrow-command has printed no host");
    return Loan{std::string(lines.back())};
  }

  Programs::Arguments shell(const std::string& node, Programs::Arguments words) const {
    words.insert(words.begin(),
                 {"env", "FERRY_NODE=" + node, "FERRY_JOB=" + spec_.name, "/bin/sh", "-c"});
    return words;
  }

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  std::map<std::string, Request> requests_;  // by role
  std::size_t releases_ = 0;                 // that run
  bool is_finishing_ = false;
  Programs programs_;
};

}  // namespace

std::unique_ptr<Lender> make_command_lender(net::Loop& loop, const protocol::JobSpec& spec) {
  return std::make_unique<CommandLender>(loop, spec);
}

}  // namespace ferry::cli
