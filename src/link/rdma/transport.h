// A rank's use of RDMA: its open device, the bounds on its connections, and when it falls back to
// TCP.
#pragma once

#include <functional>
#include <set>

#include "base/time.h"
#include "link/rdma/connection.h"

namespace ferry::link::rdma {

class Transport {
 public:
  // `port` is the one in use, or empty. `fallback` says why a link takes TCP; it is given once
  // between two calls of arrive(), and is otherwise empty.
  using Report = std::function<void(std::string port, std::string fallback)>;

  struct Release {
    Transport* transport = nullptr;
    void operator()(Connection* connection) const { transport->release(connection); }
  };
  using OwnedConnection = std::unique_ptr<Connection, Release>;

  // Without a driver it makes no connection. The device's descriptors join `epoll` with a null
  // pointer as their data. The transport must outlive its connections.
  Transport(std::unique_ptr<Driver> driver, int epoll, Report report);
  Transport(const Transport&) = delete;
  ~Transport() { close_device(); }

  // Call this at the start and after each move. It forgets all failures, and looks for a port.
  // If `is_required`, a missing port is reported.
  void arrive(bool is_required);

  // Call this before a freeze, once every connection is gone.
  void close_device();

  // How many more connections it can make.
  std::size_t room() const { return state_ == State::ready ? limit_ - count_ : 0; }

  // Whether room() may grow, because a port comes back or connections end.
  bool may_get_room() const { return state_ != State::off; }

  // Call this every timeouts::rdma_retry. It looks for a port that was lost. Returns true if it is
  // time to try the ports again that could not be reached.
  bool retry();

  // Null if the link must take TCP.
  OwnedConnection make_connection();

  // Returns false if the link must take TCP.
  bool connect(Connection& connection, const Address& peer);

  // Later links to the same port take TCP, until retry() says otherwise.
  void on_failure(const Connection& connection);

  // Gives some of the card's completions to their connections, and returns whether there were any.
  bool poll() { return count_ > 0 && poll_device() > 0; }
  void poll_all();

  // Call this before a sleep on the epoll. Returns false if there is no need to sleep.
  bool arm();

  // Call this when the epoll has reported one of the device's descriptors. Returns whether a
  // thread that sleeps must wake, to call arm() again.
  bool take_events();

 private:
  enum class State : std::uint8_t {
    off,    // until the next move
    ready,  // the device is open, or is opened for the next connection
    lost,   // the port went down; the device is closed with its last connection
  };

  struct Entry {
    Connection* connection = nullptr;
    std::uint32_t id = 0;  // its index plus a multiple of connections_max, new for each use
  };

  Result<> open_device();
  Result<OwnedConnection> add_connection();
  void release(Connection* connection);
  std::size_t poll_device();
  void lose_device(const std::string& reason);
  void fall_back(const std::string& reason);

  const std::unique_ptr<Driver> driver_;
  const int epoll_;
  const Report report_;
  State state_ = State::off;
  std::unique_ptr<Device> device_;  // not null while count_ > 0
  std::array<Entry, connections_max> entries_;
  std::array<Completion, 32> completions_;  // scratch space for one poll
  std::size_t count_ = 0;                   // of the entries that have a connection
  std::size_t large_count_ = 0;             // of those with large rings
  std::size_t limit_ = connections_max;     // at least count_; lowered when the card refuses more
  std::set<PortAddress> unreachable_;       // at most unreachable_max
  Duration avoided_for_{};                  // since unreachable_ was last empty
  Duration avoid_for_{};                    // grows, because a try that fails stalls the job
  bool is_armed_ = false;                   // an event is requested, and has not been taken
  bool has_fallen_back_ = false;            // since arrive()
};

// A link between nodes whose two ends agree on RDMA or else on TCP. The result of that is its
// successor. Both ends must make one.
std::unique_ptr<Link> make_handshake(Fd socket, Transport& transport);

// The socket carries no frame.
std::unique_ptr<Link> make_rdma_link(Fd socket, Transport& transport,
                                     Transport::OwnedConnection connection);

}  // namespace ferry::link::rdma
