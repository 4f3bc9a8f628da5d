// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IExpiringPause} from "../src/CurrentOpStack.sol";

/// @title A mock of a current SuperchainConfig, without access control, whose pauses last a day.
contract ExpiringPause is IExpiringPause {
    mapping(address identifier => uint256 timestamp) public expiration;

    error AlreadyPaused();

    function pause(address identifier) external {
        require(expiration[identifier] == 0, AlreadyPaused());
        expiration[identifier] = block.timestamp + 1 days;
    }

    function unpause(address identifier) external {
        delete expiration[identifier];
    }
}
