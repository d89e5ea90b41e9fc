#include "cli/launch/ssh_alias.h"

#include "base/text.h"
#include "cli/launch/launchers.h"
#include "net/run_program.h"

namespace ferry::cli {
namespace {

using OnFound = std::function<void(Result<std::string>)>;

class Lookup {
 public:
  Lookup(net::Loop& loop, const protocol::Address& address, const std::string& ssh, OnFound done)
      : loop_(loop), done_(std::move(done)) {
    for (const std::string_view word : split(ssh, " ")) question_.emplace_back(word);
    question_.insert(question_.end(), {"-G", address.host});
    by_name_ = net::find_ip(loop, address, [this](const Result<std::string>& ip) {
      ip ? std::exchange(done_, nullptr)(ip) : ask_ssh(ip.error());
    });
  }

 private:
  void ask_ssh(const Error& unknown) {
    asking_ = net::run_program(loop_, question_, [this, unknown](const Result<std::string>& text) {
      const std::string host = host_name_in(text.value_or(""));
      if (host.empty() || host == question_.back())
        return std::exchange(done_, nullptr)(tl::unexpected(unknown));
      by_alias_ = net::find_ip(loop_, {host}, std::exchange(done_, nullptr));
    });
  }

  static std::string host_name_in(std::string_view settings) {
    constexpr std::string_view key = "hostname ";
    for (const std::string_view line : split(settings, "\r\n")) {
      if (line.starts_with(key)) return std::string(line.substr(key.size()));
    }
    return "";
  }

  net::Loop& loop_;
  OnFound done_;
  std::vector<std::string> question_;
  net::Pending by_name_;
  net::Pending asking_;
  net::Pending by_alias_;
};

}  // namespace

net::Pending find_ip_as_ssh_does(net::Loop& loop, const protocol::Address& address,
                                 const protocol::AgentOptions& agents, OnFound done) {
  if (agents.launcher != protocol::Launcher::ssh || !is_ssh(agents.ssh))
    return net::find_ip(loop, address, std::move(done));
  return std::make_shared<Lookup>(loop, address, agents.ssh, std::move(done));
}

}  // namespace ferry::cli
