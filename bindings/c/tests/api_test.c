// Calls every function with valid and invalid arguments. Both agents must hold leases for zone 0.
// Usage: api_test SENDER_SOCKET SENDER_ID RECEIVER_SOCKET RECEIVER_ID TRUST_BUNDLE SITE
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "qlease.h"

#define ASSERT(condition)                                                                    \
  do {                                                                                       \
    if (!(condition)) {                                                                      \
      fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, qlease_get_last_error()); \
      exit(1);                                                                               \
    }                                                                                        \
  } while (0)
#define ASSERT_STATUS(expected, call) ASSERT((call) == QLEASE_STATUS_##expected)

static void wait_for_trust(const QleaseClient *client, const char *peer_id) {
  QleaseVerdict verdict = {0};
  ASSERT_STATUS(OK, qlease_begin_contact(client, peer_id, NULL));
  for (int attempt = 0; attempt < 3000 && !verdict.is_trusted; attempt++, usleep(10000)) {
    ASSERT_STATUS(OK, qlease_check_peer(client, peer_id, 0, &verdict));
  }
  ASSERT(verdict.is_trusted && verdict.valid_until_us <= qlease_read_time_us() + 3000000);
}

static void test_invalid_arguments(QleaseClient *client) {
  QleaseClient *absent = client;
  QleaseMotion motion;
  QleaseVerdict verdict = {.is_trusted = true};
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_connect_client(NULL, &absent));
  ASSERT(absent == NULL && strstr(qlease_get_last_error(), "socket_path"));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_connect_client("absent.sock", NULL));
  ASSERT_STATUS(AGENT_UNAVAILABLE, qlease_connect_client("absent.sock", &absent));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_get_motion(NULL, &motion));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_get_motion(client, NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_peer(NULL, "peer", 0, &verdict));
  ASSERT(!verdict.is_trusted);
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_peer(client, NULL, 0, &verdict));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_peer(client, "\xff", 0, &verdict));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_peer(client, "peer", 0, NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_begin_contact(NULL, "peer", NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_begin_contact(client, NULL, NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_begin_contact(client, "a/b", NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_begin_contact(client, "peer", "no address"));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_end_contact(NULL, "peer"));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_end_contact(client, NULL));
  qlease_free_client(NULL);
  qlease_free_verifier(NULL);
}

static void test_surroundings(QleaseClient *client, const char *own_id, const char *peer_id) {
  const char *neighbours[] = {peer_id, NULL, own_id, own_id, "a/b"};
  QleaseUntrustedNeighbour untrusted[5];
  QleaseSurroundings result = {0};
  for (int attempt = 0; attempt < 3000 && !isinf(result.speed_limit_m_s); attempt++, usleep(10000)) {
    ASSERT_STATUS(OK, qlease_check_surroundings(client, "zone-0", neighbours, 1, NULL, 0, NULL, &result));
  }
  ASSERT(isinf(result.speed_limit_m_s) && result.untrusted_count == 0 && result.valid_until_us > 0);
  ASSERT_STATUS(OK, qlease_check_surroundings(client, "zone-0", neighbours, 4, neighbours, 1, untrusted, &result));
  ASSERT(result.speed_limit_m_s == 0.3 && result.untrusted_count == 2);
  ASSERT(untrusted[0].index == 1 && strcmp(untrusted[0].reason, "unidentified") == 0);
  ASSERT(untrusted[1].index == 2 && strcmp(untrusted[1].reason, "own_id") == 0);
  ASSERT_STATUS(OK, qlease_check_surroundings(client, "zone-1", NULL, 0, NULL, 0, NULL, &result));
  ASSERT(result.speed_limit_m_s == 0.3 && strcmp(result.reason, "zone_not_admitted") == 0);

#define ASSERT_REFUSED(expected_text, ...)                                                \
  result.speed_limit_m_s = INFINITY;                                                      \
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_surroundings(__VA_ARGS__, NULL, &result)); \
  ASSERT(result.speed_limit_m_s == 0.3 && strstr(qlease_get_last_error(), expected_text))
  ASSERT_REFUSED("\"absent\" is unknown", client, "absent", NULL, 0, NULL, 0);
  ASSERT_REFUSED("neighbours[4]", client, "zone-0", neighbours, 5, NULL, 0);
  ASSERT_REFUSED("neighbours", client, "zone-0", NULL, 1, NULL, 0);
  ASSERT_REFUSED("neighbours", client, "zone-0", neighbours, SIZE_MAX / 8, NULL, 0);
  ASSERT_REFUSED("approaching", client, "zone-0", NULL, 0, neighbours, 2);
  ASSERT_REFUSED("zone", client, NULL, NULL, 0, NULL, 0);
  ASSERT_REFUSED("client", NULL, "zone-0", NULL, 0, NULL, 0);
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_surroundings(client, "zone-0", NULL, 0, NULL, 0, NULL, NULL));
}

static void test_detections(QleaseClient *client, QleaseClient *peer, const char *peer_id) {
  QleasePose pose = {.map = "floor-1", .sigma_m = 0.03}, peer_pose = {.map = "floor-1", .x = 2, .sigma_m = 0.03};
  QleaseDetection detections[] = {{2, 0, 0.04, QLEASE_CLASS_ROBOT}, {1, 1, 0.1, QLEASE_CLASS_PERSON}, {0, 2, 0.04, 0}};
  QleaseMatch matches[3] = {0};
  QleaseSurroundings result;
  for (int attempt = 0; attempt < 3000 && !matches[0].is_trusted; attempt++, usleep(10000)) {
    pose.time_us = peer_pose.time_us = qlease_read_time_us();
    ASSERT_STATUS(OK, qlease_check_detections(peer, "zone-0", &peer_pose, NULL, 0, NULL, &result));
    ASSERT_STATUS(OK, qlease_check_detections(client, "zone-0", &pose, detections, 3, matches, &result));
  }
  ASSERT(strcmp(matches[0].robot_id, peer_id) == 0 && result.speed_limit_m_s == 0.3 && result.untrusted_count == 1);
  ASSERT(strcmp(matches[1].reason, "not_a_robot") == 0 && strcmp(matches[2].reason, "unmatched") == 0);
  ASSERT(!matches[1].is_limiting && matches[2].is_limiting);

#define ASSERT_SCAN_REFUSED(expected_text, ...)                                            \
  result.speed_limit_m_s = INFINITY;                                                       \
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_check_detections(__VA_ARGS__, matches, &result)); \
  ASSERT(result.speed_limit_m_s == 0.3 && !matches[0].is_trusted && strstr(qlease_get_last_error(), expected_text))
  ASSERT_SCAN_REFUSED("pose", client, "zone-0", NULL, detections, 3);
  ASSERT_SCAN_REFUSED("client", NULL, "zone-0", &pose, detections, 3);
  ASSERT_SCAN_REFUSED("detections", client, "zone-0", &pose, detections, SIZE_MAX);
  detections[2].object_class = 4;
  ASSERT_SCAN_REFUSED("object_class", client, "zone-0", &pose, detections, 3);
  pose.vx = NAN;
  ASSERT_SCAN_REFUSED("pose.vx", client, NULL, &pose, detections, 2);
}

static void test_holder(QleaseClient *robot, const char *robot_id, const QleaseVerifier *verifier) {
  QleasePublicKey public_key;
  QleaseHolderChallenge *challenge;
  QleaseHolderMessage message;
  QleaseAdmission admission;
  static uint8_t response[65536];
  size_t size;
  const QleaseDoor distant_door = {"floor-1", 90, 0, 0.5}, *doors[] = {&distant_door, NULL};
  ASSERT_STATUS(OK, qlease_export_public_key(robot, &public_key));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_challenge_holder(verifier, NULL, &challenge, &message));
  for (int index = 0; index < 2; index++) {
    ASSERT_STATUS(OK, qlease_challenge_holder(verifier, &public_key, &challenge, &message));
    ASSERT_STATUS(OK, qlease_answer_holder_challenge(robot, &message, response, sizeof response, &size));
    QleaseStatus status = qlease_verify_holder(challenge, response, size, 0, doors[index], &admission);
    ASSERT(status == (doors[index] ? QLEASE_STATUS_REJECTED : QLEASE_STATUS_OK));
    ASSERT(strcmp(admission.robot_id, doors[index] ? "" : robot_id) == 0);
    qlease_free_holder_challenge(challenge);
  }
}

static void test_messages(QleaseClient *sender, const char *sender_id, QleaseClient *receiver, const char *receiver_id) {
  const uint8_t payload[4] = {1, 2, 3, 4};
  uint8_t tag[QLEASE_AUTHENTICATOR_SIZE];
  uint64_t valid_until_us = 0;
  ASSERT_STATUS(BUFFER_TOO_SMALL, qlease_authenticate_message(sender, receiver_id, payload, 4, tag, sizeof tag - 1));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_authenticate_message(sender, receiver_id, NULL, 4, tag, sizeof tag));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_authenticate_message(sender, receiver_id, payload, SIZE_MAX, tag, sizeof tag));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_authenticate_message(sender, receiver_id, payload, 4, NULL, sizeof tag));
  ASSERT_STATUS(OK, qlease_authenticate_message(sender, receiver_id, NULL, 0, tag, sizeof tag));
  ASSERT_STATUS(OK, qlease_authenticate_message(sender, receiver_id, payload, 4, tag, sizeof tag));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_message(receiver, sender_id, 0, payload, 4, NULL, sizeof tag, NULL));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_message(receiver, sender_id, 0, payload, 4, tag, sizeof tag - 1, NULL));
  ASSERT_STATUS(REJECTED, qlease_verify_message(receiver, sender_id, 0, payload, 3, tag, sizeof tag, NULL));
  ASSERT_STATUS(OK, qlease_verify_message(receiver, sender_id, 0, payload, 4, tag, sizeof tag, &valid_until_us));
  ASSERT(valid_until_us > 0);
  ASSERT_STATUS(REJECTED, qlease_verify_message(receiver, sender_id, 0, payload, 4, tag, sizeof tag, NULL));
}

static void test_entry(QleaseClient *robot, const char *robot_id, QleaseClient *lift, const char *lift_id) {
  QleaseChallenge *first, *second;
  QleaseNonce first_nonce, second_nonce;
  QleaseResponse response;
  uint64_t valid_until_us = 0;
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_challenge_robot(lift, robot_id, NULL, &first, &first_nonce));
  ASSERT(first == NULL);
  ASSERT_STATUS(OK, qlease_challenge_robot(lift, robot_id, "zone-0", &first, &first_nonce));
  ASSERT_STATUS(OK, qlease_challenge_robot(lift, robot_id, "zone-0", &second, &second_nonce));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_answer_challenge(robot, lift_id, NULL, &response));
  ASSERT_STATUS(OK, qlease_answer_challenge(robot, lift_id, &first_nonce, &response));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_response(NULL, &response, NULL));
  ASSERT_STATUS(REJECTED, qlease_verify_response(second, &response, NULL));
  ASSERT_STATUS(OK, qlease_verify_response(first, &response, &valid_until_us));
  ASSERT(valid_until_us > 0);
  ASSERT_STATUS(REJECTED, qlease_verify_response(first, &response, NULL));
  qlease_free_challenge(first);
  qlease_free_challenge(second);
}

static void test_leases(QleaseClient *client, const char *robot_id, const char *trust_bundle_path, const char *site) {
  QleaseVerifier *verifier;
  QleaseAdmission admission;
  uint8_t lease[32768];
  size_t size;
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_create_verifier("absent.toml", site, &verifier));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_create_verifier(trust_bundle_path, NULL, &verifier));
  ASSERT_STATUS(OK, qlease_create_verifier(trust_bundle_path, site, &verifier));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_export_lease(client, lease, sizeof lease, NULL));
  ASSERT_STATUS(BUFFER_TOO_SMALL, qlease_export_lease(client, NULL, 0, &size));
  ASSERT(size > 0);
  ASSERT_STATUS(OK, qlease_export_lease(client, lease, sizeof lease, &size));
  ASSERT_STATUS(OK, qlease_verify_lease(verifier, lease, size, 0, &admission));
  ASSERT(strcmp(admission.robot_id, robot_id) == 0);
  for (size_t length = 0; length < size; length++) {
    ASSERT_STATUS(REJECTED, qlease_verify_lease(verifier, lease, length, 0, &admission));
  }
  ASSERT(admission.valid_until_us == 0 && admission.robot_id[0] == '\0');
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_lease(NULL, lease, size, 0, &admission));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_lease(verifier, NULL, size, 0, &admission));
  ASSERT_STATUS(INVALID_ARGUMENT, qlease_verify_lease(verifier, lease, size, 0, NULL));
  test_holder(client, robot_id, verifier);
  qlease_free_verifier(verifier);
}

int main(int argc, char **argv) {
  QleaseClient *sender, *receiver;
  ASSERT(argc == 7);
  ASSERT_STATUS(OK, qlease_connect_client(argv[1], &sender));
  ASSERT_STATUS(OK, qlease_connect_client(argv[3], &receiver));
  wait_for_trust(sender, argv[4]);
  wait_for_trust(receiver, argv[2]);
  test_invalid_arguments(sender);
  test_surroundings(sender, argv[2], argv[4]);
  test_messages(sender, argv[2], receiver, argv[4]);
  test_detections(sender, receiver, argv[4]);
  test_entry(sender, argv[2], receiver, argv[4]);
  test_leases(sender, argv[2], argv[5], argv[6]);
  ASSERT_STATUS(OK, qlease_end_contact(sender, argv[4]));
  qlease_free_client(sender);
  qlease_free_client(receiver);
}
