// rdma_rounds CLOSE_FILE REOPEN_FILE: two ranks open their node's RDMA device and write into each
// other's memory. They close it when the first file appears, and start again with the second.
#include <infiniband/verbs.h>

#include "../state/state.h"

enum { port = 1, ipv4_gid = 1 };

struct address {
  union ibv_gid gid;
  uint32_t queue_pair, key;
  uint64_t inbox;
};

static struct {
  volatile uint64_t inbox;
  uint64_t outbox;
} memory;
static struct ibv_mr* region;
static struct ibv_qp* queue_pair;
static int rank;

static struct address open_device(void) {
  struct ibv_device** devices = ibv_get_device_list(NULL);
  CHECK(devices && devices[0]);
  struct ibv_context* device = ibv_open_device(devices[0]);
  ibv_free_device_list(devices);
  CHECK(device);
  struct ibv_pd* domain = ibv_alloc_pd(device);
  struct ibv_cq* completions = ibv_create_cq(device, 4, NULL, NULL, 0);
  CHECK(domain && completions);
  region = ibv_reg_mr(domain, (void*)&memory, sizeof memory,
                      IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_WRITE);
  queue_pair = ibv_create_qp(domain, &(struct ibv_qp_init_attr){.send_cq = completions,
                                                                .recv_cq = completions,
                                                                .cap = {1, 1, 1, 1, 0},
                                                                .qp_type = IBV_QPT_RC,
                                                                .sq_sig_all = 1});
  CHECK(region && queue_pair);
  struct address own = {
      .queue_pair = queue_pair->qp_num, .key = region->rkey, .inbox = (uintptr_t)&memory.inbox};
  CHECK(ibv_query_gid(device, port, ipv4_gid, &own.gid) == 0);
  return own;
}

static void enter_state(enum ibv_qp_state state, struct ibv_qp_attr* settings, int given) {
  settings->qp_state = state;
  CHECK(ibv_modify_qp(queue_pair, settings, IBV_QP_STATE | given) == 0);
}

static void connect_to(const struct address* peer) {
  struct ibv_qp_attr settings = {
      .port_num = port,
      .qp_access_flags = IBV_ACCESS_REMOTE_WRITE,
      .path_mtu = IBV_MTU_1024,
      .dest_qp_num = peer->queue_pair,
      .ah_attr = {.is_global = 1,
                  .port_num = port,
                  .grh = {.dgid = peer->gid, .sgid_index = ipv4_gid, .hop_limit = 1}},
      .timeout = 20,
      .retry_cnt = 7};
  enter_state(IBV_QPS_INIT, &settings, IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  enter_state(IBV_QPS_RTR, &settings,
              IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                  IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  enter_state(IBV_QPS_RTS, &settings,
              IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY |
                  IBV_QP_MAX_QP_RD_ATOMIC);
}

static void write_to(const struct address* peer, uint64_t value) {
  memory.outbox = value;
  struct ibv_sge source = {(uintptr_t)&memory.outbox, sizeof value, region->lkey};
  struct ibv_send_wr write = {.sg_list = &source,
                              .num_sge = 1,
                              .opcode = IBV_WR_RDMA_WRITE,
                              .wr.rdma = {peer->inbox, peer->key}},
                     *rejected;
  CHECK(ibv_post_send(queue_pair, &write, &rejected) == 0);
  struct ibv_wc done;
  AWAIT(ibv_poll_cq(queue_pair->send_cq, 1, &done) == 1);
  CHECK(done.status == IBV_WC_SUCCESS);
}

static void exchange(int round) {
  const struct address own = open_device();
  struct address peer;
  MPI_Sendrecv(&own, sizeof own, MPI_BYTE, 1 - rank, 0, &peer, sizeof peer, MPI_BYTE, 1 - rank, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  connect_to(&peer);
  MPI_Barrier(MPI_COMM_WORLD);
  write_to(&peer, 10 * round + rank);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("rank %d at %d got %d\n", rank, own.gid.raw[15], (int)memory.inbox);
  fflush(stdout);
}

static void close_device(void) {
  struct ibv_cq* completions = queue_pair->send_cq;
  struct ibv_pd* domain = queue_pair->pd;
  struct ibv_context* device = queue_pair->context;
  CHECK(ibv_destroy_qp(queue_pair) == 0 && ibv_destroy_cq(completions) == 0);
  CHECK(ibv_dereg_mr(region) == 0 && ibv_dealloc_pd(domain) == 0 && ibv_close_device(device) == 0);
  puts("closed");
  fflush(stdout);
}

int main(int argc, char** argv) {
  CHECK(argc == 3);
  begin();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  exchange(1);
  AWAIT(access(argv[1], F_OK) == 0);
  close_device();
  AWAIT(access(argv[2], F_OK) == 0);
  exchange(2);
  return pass();
}
