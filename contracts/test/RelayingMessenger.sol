// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IMessenger} from "../src/CurrentOpStack.sol";

/// @title A test double of L1CrossDomainMessenger, which keeps a message whose call fails. It checks no sender.
contract RelayingMessenger is IMessenger {
    mapping(bytes32 messageHash => bool) public successfulMessages;

    function relayMessage(uint256, address, address target, uint256 value, uint256, bytes calldata message)
        external
        payable
    {
        // solhint-disable-next-line avoid-low-level-calls
        (bool success,) = target.call{value: value}(message);
        if (success) successfulMessages[keccak256(msg.data)] = true;
        else emit FailedRelayedMessage(keccak256(msg.data));
    }
}
