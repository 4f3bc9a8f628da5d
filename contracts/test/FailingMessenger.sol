// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IMessenger} from "../src/CurrentOpStack.sol";

/// @title A mock of L1CrossDomainMessenger, whose only message fails until it is relayed again.
contract FailingMessenger is IMessenger {
    bytes32 private constant MESSAGE_HASH = keccak256("message");

    mapping(bytes32 messageHash => bool) public successfulMessages;

    receive() external payable {
        emit FailedRelayedMessage(MESSAGE_HASH);
    }

    function relayAgain() external {
        successfulMessages[MESSAGE_HASH] = true;
    }
}
