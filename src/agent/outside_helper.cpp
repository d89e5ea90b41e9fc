// A request is a packet with a socket of its own, which a child of the helper serves. The packet
// has a program's arguments, or none for a question.
#include "agent/outside_helper.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/catching.h"
#include "base/codec.h"
#include "base/packet.h"
#include "net/run_program.h"

namespace ferry::agent {
namespace {

using ProgramArguments = std::vector<std::string>;

struct ProgramNews {
  enum class Kind : std::uint8_t { first_output, succeeded, failed };
  Kind kind = Kind::first_output;
  std::string text;
  std::int32_t error_number = 0;
};

// Nothing without a prefix.
std::optional<Fd>& helpers_socket() {
  static std::optional<Fd> socket;
  return socket;
}

// The program is killed when the agent closes the socket.
Result<> run_for_agent(ProgramArguments arguments, int socket) {
  net::Loop loop;
  const auto tell = [&](ProgramNews news) {
    news.text.resize(std::min(news.text.size(), packet_bytes_max / 2));
    if (!send_packet(socket, encode(news))) loop.stop();
  };
  const net::Pending program = net::run_program(
      loop, std::move(arguments),
      [&](const Result<std::string>& output) {
        using enum ProgramNews::Kind;
        tell(output ? ProgramNews{succeeded, *output}
                    : ProgramNews{failed, output.error().message, output.error().error_number});
      },
      [&] { tell({}); });
  net::Watch watch(loop, socket);
  watch.when_readable([&] { loop.stop(); });
  loop.run();
  return {};
}

Result<> serve_request(const Packet& request, const std::function<Bytes(ByteView)>& answer) {
  std::ignore = signal(SIGCHLD, SIG_DFL);
  const int socket = request.descriptors.at(0).get();
  auto arguments = FERRY_TRY(decode<ProgramArguments>(request.bytes));
  if (!arguments.empty()) return run_for_agent(std::move(arguments), socket);
  return write_all(socket, answer(as_bytes(FERRY_TRY(read_to_end(socket)))));
}

// ssh ends only once nobody has its pipes. Slurm sends a job's signals to all its processes.
Result<> serve_as_helper(int socket, const std::function<Bytes(ByteView)>& answer) {
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(nothing.get(), standard);
  for (int number = 1; number < NSIG; ++number) std::ignore = signal(number, SIG_IGN);
  for (;;) {
    const std::optional<Packet> request = FERRY_TRY(receive_packet(socket));
    if (request && fork() == 0) {
      close(socket);
      _exit(catching([&] { return serve_request(*request, answer); }) ? 0 : 1);
    }
  }
}

Result<Fd> send_request(const ProgramArguments& arguments, int type) {
  auto [own_end, helpers_end] = FERRY_TRY(make_socket_pair(type));
  const int passed = helpers_end.get();
  if (!FERRY_TRY(send_packet(helpers_socket()->get(), encode(arguments), {&passed, 1})))
    return fail("the helper outside the container does not answer");
  return std::move(own_end);
}

class OutsideProgram {
 public:
  OutsideProgram(net::Loop& loop, Fd socket, std::function<void(Result<std::string>)> done,
                 net::Task on_first_output)
      : socket_(std::move(socket)),
        watch_(loop, socket_.get()),
        done_(std::move(done)),
        on_first_output_(std::move(on_first_output)) {
    watch_.when_readable([this] { hear(); });
  }

 private:
  Result<ProgramNews> receive() const {
    return decode<ProgramNews>(FERRY_TRY(receive_packet(socket_.get())).value_or(Packet()).bytes);
  }

  void hear() {
    using enum ProgramNews::Kind;
    const ProgramNews news =
        receive().value_or(ProgramNews{failed, "the helper outside the container has died", ESRCH});
    if (news.kind == succeeded) return std::exchange(done_, nullptr)(news.text);
    if (news.kind == failed)
      return std::exchange(done_, nullptr)(tl::unexpected(Error{news.text, news.error_number}));
    watch_.when_readable([this] { hear(); });
    if (on_first_output_) on_first_output_();
  }

  Fd socket_;
  net::Watch watch_;
  std::function<void(Result<std::string>)> done_;
  net::Task on_first_output_;
};

}  // namespace

// The helper is a grandchild, since the runtime expects no child.
Result<Fd> start_outside_helper(const std::function<Bytes(ByteView)>& answer) {
  auto [own_end, helpers_end] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  const pid_t child = fork();
  if (child < 0) return fail_errno("cannot start a process outside the container");
  if (child == 0) {
    own_end.reset();
    if (fork() == 0) std::ignore = serve_as_helper(helpers_end.get(), answer);
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  if (fcntl(own_end.get(), F_SETFD, 0) != 0) return fail_errno("cannot pass a socket on");
  return std::move(own_end);
}

void use_outside_helper(int socket) {
  struct stat status{};
  const bool is_open = fstat(socket, &status) == 0 && S_ISSOCK(status.st_mode) &&
                       fcntl(socket, F_SETFD, FD_CLOEXEC) == 0;
  if (is_open) set_nonblocking(socket);
  helpers_socket().emplace(is_open ? socket : -1);
}

bool is_under_prefix() {
  return helpers_socket().has_value();
}

Result<std::string> ask_outside(ByteView question) {
  if (!is_under_prefix() || !*helpers_socket())
    return fail("ferry does not run there, or the runtime closes open descriptors");
  const Fd socket = FERRY_TRY(send_request({}, SOCK_STREAM));
  FERRY_TRY(write_all(socket.get(), question));
  if (shutdown(socket.get(), SHUT_WR) != 0) return fail_errno("cannot end a question");
  return read_to_end(socket.get());
}

net::Pending run_on_node(net::Loop& loop, std::vector<std::string> arguments,
                         std::function<void(Result<std::string>)> done, net::Task on_first_output) {
  if (!is_under_prefix() || !*helpers_socket())
    return net::run_program(loop, std::move(arguments), std::move(done),
                            std::move(on_first_output));
  Result<Fd> socket = send_request(arguments, SOCK_SEQPACKET);
  if (socket) {
    return std::make_shared<OutsideProgram>(loop, std::move(*socket), std::move(done),
                                            std::move(on_first_output));
  }
  auto soon = std::make_shared<net::Timer>(loop);
  soon->after(0s, [done = std::move(done), error = Error{socket.error().message, ESRCH}] {
    done(tl::unexpected(error));
  });
  return soon;
}

}  // namespace ferry::agent
